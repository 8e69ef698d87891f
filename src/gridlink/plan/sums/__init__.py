"""Who adds up a target cell, where not its own rank: a producer rank, or a broker at either end."""
