"""A run's schedule in figures. `gridlink plan --json` prints a `PlanReport`."""

from msgspec import Struct

from gridlink.plan.summary import Summary


class PlanReport(Struct, kw_only=True):
    inputs: dict[str, Summary | None]
    """By coupling key. None while a rank at either end has not joined."""
    storage: dict[str, int]
    """The most bytes that each broker may have to keep, over all the shards that it holds."""
    advice: str = ""
