"""The error that leaves a run to the next job. No call of a model raises it."""

from gridlink.errors import GridlinkError


class MachineLost(GridlinkError):
    """The job cannot do without a machine that it has lost, but a next job can go on."""
