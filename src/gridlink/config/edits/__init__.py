"""Edits of the run file: which are allowed, and from what time each holds."""
