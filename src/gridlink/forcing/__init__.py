"""Public: netCDF time series as the outputs of a component, at any model time."""

from gridlink.forcing.cycle import Years, parse_cycle
from gridlink.forcing.data import Forcing, ForcingData
from gridlink.forcing.grid import HiddenValues

__all__ = ["Forcing", "ForcingData", "HiddenValues", "Years", "parse_cycle"]
