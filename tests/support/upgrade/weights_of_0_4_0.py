"""A grid for which 0.4.0 made wrong weights."""

import numpy as np

import gridlink

OVERRUN = gridlink.Grid.rectilinear(np.arange(0, 365, 7), [-90, 90])
