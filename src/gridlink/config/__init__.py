"""The run file and the arithmetic of time."""
