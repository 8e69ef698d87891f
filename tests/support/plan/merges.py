"""A run that merges its parts through map files."""

RUN = """
components.a = { ranks = 1, outputs.out = { every = 1, fields = ["x"] } }
components.c = { ranks = 1, outputs.out = { every = 1, fields = ["x"] } }
[components.b]
ranks = 1
inputs.in.merge.sea = { from = "a.out", weights = "map.nc" }
inputs.in.merge.land = { from = "c.out", rest = true }
"""
