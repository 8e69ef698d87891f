"""A sea and a land whose fields an atmosphere reads as one input."""

import numpy as np

from tests.support.meanings import band, row

PRODUCERS = """
[components.ocean]
ranks = 1
outputs.out = { every = 1, fields = { sst = "degC", open = "1" } }
[components.ice]
ranks = 1
outputs.out = { every = 1, fields = { t = { units = "K", dtype = "float32" }, cover = "%" } }
[components.land]
ranks = 1
outputs.out = { every = 1, fields.t = "K" }
"""
SEA = '{ from = "ocean.out", fields.t = { from = "sst", weight_by = "open", units = "K" } }'
LAND = '{ from = "land.out", rest = true }'
OCEAN, AIR = band(0, 1, 2, 3, 4, 5, 6, mask=[1, 1, 1, 0, 0, 0]), band(0, 2, 4, 6)


def merge(name="surface", keys="", **parts):
    lines = "".join(f"merge.{part} = {text}\n" for part, text in parts.items())
    return f"[components.air.inputs.{name}]\n{lines}{keys}\n"


def air(*inputs, keys="ranks = 1"):
    return f"{PRODUCERS}[components.air]\n{keys}\n" + "".join(inputs)


class Surfaces:
    """The first of the air's cells is sea, a quarter of it under ice; the second is half sea."""

    def __init__(self, run):
        grids = {"ocean": OCEAN, "ice": OCEAN, "land": band(0, 6)}
        self.links = {name: run.link(name, grid=grid) for name, grid in grids.items()}

    def put(self, t, *names):
        fields = {
            "ocean": {"sst": row(*[t - 3.15] * 6), "open": row(0.5, 1, 1, 1, 1, 1)},
            "ice": {"t": row(250 + t, *[np.nan] * 5), "cover": row(50, 0, 0, 0, 0, 0)},
            "land": {"t": row(300 + t)},
        }
        for name in names or fields:
            self.links[name].put("out", t, fields[name])
