"""What one process does at `oasis_enddef`: grids, maps, and the run that they make."""
