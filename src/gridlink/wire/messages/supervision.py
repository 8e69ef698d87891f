"""The one exchange between a launcher and the coordinator's policy."""

from gridlink.wire.job import Count, Orders, Report
from gridlink.wire.messages.base import Reply
from gridlink.wire.messages.requests import Request


class Supervise(Request):
    report: Report
    number: int
    """It rises with each report, so that a late copy of an earlier one is ignored."""
    version: Count = 0
    """Of the last orders that the launcher has had."""
    said_count: Count = 0
    """How many of the job's lines the launcher has logged."""


class SuperviseReply(Reply):
    orders: Orders
