"""A run file for the compiled programs."""

RELAY = """
[components.source]
ranks = 1
outputs.out = { every = 60, fields = { ice = { levels = 2 }, u = { dtype = "float32" } } }

[components.relay]
ranks = 1
inputs.in = { from = "source.out" }
inputs.points = { from = "source.out", fields = ["u"], grid = "other" }
outputs.out = { every = 60, fields = { ice = { levels = 2 }, u = { dtype = "float32" } } }

[components.python]
ranks = 1
inputs.in = { from = "source.out" }
inputs.points = { from = "source.out", fields = ["u"], grid = "other" }
inputs.back = { from = "relay.out" }
"""
