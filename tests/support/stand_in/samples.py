"""Makes the stand-in take a small sample of its files for the mask."""

SMALL_SAMPLES = """
import runpy
from gridlink.forcing import grid
grid.MOST_LAYERS = 8
runpy.run_module("gridlink", run_name="__main__")
"""
