"""A run whose stand-in has several ranks."""

RUN = """
timeouts.stalled = "20s"
[components.sea]
ranks = 1
outputs.out = { every = "1d", fields = ["x"] }
[components.coast]
ranks = 1
inputs.in = { from = "sea.out", method = "conservative2" }
"""
DAYS = "time", [0, 1], {"units": "days since 2030-01-01"}
