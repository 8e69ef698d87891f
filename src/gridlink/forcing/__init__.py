"""Public: netCDF time series as the outputs of a component, at any model time."""

from gridlink.forcing.cycle import Years, parse_cycle
from gridlink.forcing.data import Forcing, ForcingData, refuse_missing_words
from gridlink.forcing.grid import HiddenValues
from gridlink.forcing.labels import MissingWords
from gridlink.forcing.time_axis import date_at
from gridlink.grids.files.hdf5 import awaiting_writers
from gridlink.regrid.mapfile import masks_any_source

__all__ = [
    "Forcing",
    "ForcingData",
    "HiddenValues",
    "MissingWords",
    "Years",
    "awaiting_writers",
    "date_at",
    "masks_any_source",
    "parse_cycle",
    "refuse_missing_words",
]
