"""An archived run whose fields gain `vectors` and `extensive`."""

from gridlink import Grid

DAY = 86400
TEXT = """
run.start = "2030-02-01"
[components.ocean]
ranks = 1
[components.ocean.outputs.surface]
every = "1d"
fields = { flow = { levels = 2 }, u = {}, v = {}, x = {} }
[components.archiver]
ranks = 2
inputs.sea = { from = "ocean.surface", every = "1d", reduce = "mean", lag = "1d" }
"""
GRID = Grid.rectilinear([0, 1], [-1, 1], angle=[[90]])
OPTIONS = "--monthly", "--grid", "1x2", "--region", "0,1,-1,1"


def put_days(link, first, last):
    for day in range(first, last):
        fields = {"flow": [[[8.0]]] * 2, "u": [[1.0]], "v": [[0.0]], "x": [[5.0]]}
        link.put("surface", day * DAY, fields)
