"""The roll call by which seeds without a quorum decide whose disks to start from. No I/O.

Raft trusts each member to remember what it has acknowledged. A member with an empty or old disk
does not, and with one that lags it could outvote the member that has everything.
"""

from collections.abc import Sequence
from enum import Enum

from msgspec import Struct

SEEDS = 3

PATIENCE = 10.0
"""Seconds that two seeds with disks wait for the third, or for a quorum without one of them."""


class Mark(Struct, frozen=True):
    """What a member's disk is known to hold at least."""

    history: str
    """Random, and chosen once when a cluster forms. Revisions compare only within one."""
    revision: int


class Answer(Struct, frozen=True):
    index: int
    running: bool = False
    has_log: bool = False
    mark: Mark | None = None
    """None until the member has been part of a quorum. No key is written before two have one."""


class Move(Enum):
    WAIT = "wait"
    FORM = "form"
    RESUME = "resume"


def partners(me: Answer, others: Sequence[Answer]) -> list[Answer]:
    """The seeds whose disks could make a quorum with mine."""
    return [
        other
        for other in others
        if me.has_log
        and other.has_log
        and not (me.mark and other.mark and me.mark.history != other.mark.history)
    ]


def decide(me: Answer, others: Sequence[Answer], waited: float) -> Move:
    """What a stopped member does with no quorum, `waited` seconds after it first saw a partner."""
    everyone = len(others) == SEEDS - 1
    if everyone and not any(seed.mark for seed in (me, *others)):
        return Move.FORM
    candidates = partners(me, others)
    if not candidates:
        return Move.WAIT
    if waited >= PATIENCE:
        return Move.RESUME
    # The two newest disks start. The third then finds a quorum, and is replaced like any other.
    electing = all(other.running for other in others)
    newest = sorted([me, *candidates], key=_age)[:2]
    return Move.RESUME if everyone and not electing and me in newest else Move.WAIT


def explain(me: Answer, others: Sequence[Answer], seeds: Sequence[str]) -> str:
    """Why this member waits."""
    present = [me, *others]
    if absent := set(range(SEEDS)) - {seed.index for seed in present}:
        return (
            f"waiting for {' and '.join(seeds[index] for index in sorted(absent))}: every seed "
            "needs the same token and the same list of seeds"
        )
    if any(partners(seed, [s for s in present if s is not seed]) for seed in present):
        return "waiting for the members with the newest disks to elect a leader"
    holders = " and ".join(seeds[seed.index] for seed in present if seed.mark)
    return (
        f"cannot resume: {holders} has coordinator state that no other seed shares, and one disk "
        "may be out of date. Give another seed its data folder back, or start a new run"
    )


def _age(seed: Answer) -> tuple[int, int]:
    return -(seed.mark.revision if seed.mark else -1), seed.index
