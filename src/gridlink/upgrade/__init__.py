"""What only the runs and recordings of earlier releases need. No other folder names a release."""

EARLIER_GRIDS = "GRIDLINK_EARLIER_GRIDS"
"""It defers refusals in a model's own code, which makes its grid before it names its run."""
