"""What each rank does in `oasis_put` and `oasis_get`."""
