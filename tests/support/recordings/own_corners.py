"""Recordings of ranks that give only their own corners."""

import numpy as np

from gridlink import Grid
from tests.harness import PATIENCE


def columns(start, stop, halo="", width=12, west=0):
    """The arguments of a join. With a `width` over 12, the last columns repeat the first."""
    j, i = np.mgrid[0:6, start - bool(halo) : stop + bool(halo)]
    outside, cells = (i < start) | (i >= stop), j * width + i % width
    x = i if halo == "wrapped" else i % 12
    lon = west + 30.0 * (x[..., None] + [0, 1, 1, 0])
    lat = -90 + 30.0 * (j[..., None] + [0, 0, 1, 1])
    mask = ~outside if halo == "masked" else None
    grid = Grid.polygons(lon, lat, mask, cells=cells, shape=(6, width))
    return {"grid": grid, "cells": cells, "halo": outside}


def forget_received(tape):
    """Make it like a recording from before format 3."""
    files = [*tape.path.glob("*/received-*")]
    assert files
    for file in files:
        file.unlink()


def first_frames(links, t=0):
    return [link.get("ocean", t, timeout=PATIENCE) for link in list(links)]
