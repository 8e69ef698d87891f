"""Integrals over a whole grid, of which each producer shard adds up its own part."""
