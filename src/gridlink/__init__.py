"""Gridlink: gridded fields between separately running parallel simulations."""
