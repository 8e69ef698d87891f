"""Geometry, and the grid file readers."""
