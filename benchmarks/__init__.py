"""Benchmarks. Run them from the repository root, as `python -m benchmarks.NAME`."""

import os

os.environ["GRIDLINK_DISPOSABLE"] = "1"
