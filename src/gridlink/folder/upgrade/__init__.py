"""Converts the folder of an earlier release, once."""
