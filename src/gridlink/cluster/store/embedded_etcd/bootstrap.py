"""The roll call by which seeds without a quorum decide whose disks to start from. No I/O.

Raft trusts each member to remember what it has acknowledged. A member with an empty or old disk
does not, and with one that lags it could outvote the member that has everything. Nor does etcd
notice a changed byte in its database, so a disk is believed only once a second one agrees with it.
"""

from collections.abc import Sequence
from enum import Enum

from msgspec import Struct

from gridlink.wire.status import SEEDS as SEEDS

PATIENCE = 10.0
"""Seconds that two seeds with disks wait for the third, or for a quorum without one of them."""
SILENT = "does not answer"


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
    trusted: bool = False
    """It runs, and either began empty or has been seen to hold the same as another member."""
    founding: bool = False
    """The others are to start from its disk, since the quorum is lost for good."""
    runs: tuple[str, ...] = ()
    """The run that its disk is stamped with. None if it is new, or a copy that has yet to start."""
    copy_of: tuple[str, ...] = ()
    """If it is a copy that has yet to start, the runs that it was copied from."""


class Move(Enum):
    WAIT = "wait"
    FORM = "form"
    RESUME = "resume"


def is_stranger(me: Answer, other: Answer) -> bool:
    """Whether its disk is another run's. A copy of a run has the same history, and other records.

    Such a seed counts as absent, until it is refused or admitted.
    """
    if {*me.runs} & {*other.copy_of} or {*me.copy_of} & {*other.runs}:
        return True
    return bool(me.runs and other.runs and not {*me.runs} & {*other.runs})


def fellows(me: Answer, others: Sequence[Answer]) -> list[Answer]:
    """The seeds that count as present.

    A copy that has yet to start cannot tell its own run from another copy of its original. One
    such seed follows the others, but two have a quorum, and their own records tell.
    """
    kin = [other for other in others if not is_stranger(me, other)]
    if sum(bool(seed.copy_of) for seed in (me, *others)) < SEEDS - 1:
        return kin
    return [other for other in kin if bool(other.runs) == bool(me.runs)]


def partners(me: Answer, others: Sequence[Answer]) -> list[Answer]:
    """The seeds whose disks could make a quorum with mine."""
    return [
        other
        for other in others
        if me.has_log
        and other.has_log
        and not (me.mark and other.mark and me.mark.history != other.mark.history)
    ]


def may_open(seeds: Sequence[Answer]) -> bool:
    """Whether no new cluster can form over what is written now, and any member may be asked."""
    running = [seed for seed in seeds if seed.running]
    marked = sum(bool(seed.mark) for seed in seeds)
    return marked > 1 and len(running) > 1 and all(seed.trusted for seed in running)


def is_dispensable(others: Sequence[Answer]) -> bool:
    """Whether the other two have all that this seed's disk could give."""
    return sum(other.trusted for other in others) == SEEDS - 1


def is_cold(others: Sequence[Answer]) -> bool:
    """Whether both have yet to serve, so that neither counts on what this member once had."""
    return len(others) == SEEDS - 1 and not any(other.trusted for other in others)


def may_follow(me: Answer, others: Sequence[Answer]) -> bool:
    """Whether a member that has seen the others cold may now vote with the disk that it has.

    Both have since made a write, and so have all that it may have forgotten: protocol/third.m.
    Unlike a learner, it keeps the quorum if one of them is lost.
    """
    has_voted = bool(me.mark and me.mark.revision)
    return has_voted and is_dispensable(others) and len(partners(me, others)) == SEEDS - 1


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
    # The two newest disks start. The third waits until they have agreed: see `may_follow`.
    electing = all(other.running for other in others)
    newest = sorted([me, *candidates], key=_age)[:2]
    return Move.RESUME if everyone and not electing and me in newest else Move.WAIT


def why_not_found(me: Answer, others: Sequence[Answer], seeds: Sequence[str]) -> str:
    """Why this seed's disk is not the one to go on from. An absent seed's may be newer."""
    if absent := set(range(SEEDS)) - {seed.index for seed in (me, *others)}:
        return f"the seed {seeds[min(absent)]} {SILENT}. Start it, if need be with no disk"
    best = min((me, *others), key=_age)
    if best.mark is None:
        return "no seed has the coordinator's records"
    if best is not me:
        return f"the seed {seeds[best.index]} has newer records. Recover there"
    if rivals := [seed for seed in partners(me, others) if seed.mark and seed.mark.revision]:
        return (  # A mark lags its log, so only an election can tell which of the two has more.
            f"the seed {seeds[rivals[0].index]} has records too, and the two will resume by "
            "themselves. If its disk is unsound, start it with an empty folder"
        )
    return ""


def explain(me: Answer, others: Sequence[Answer], seeds: Sequence[str]) -> str:
    """Why this member waits."""
    present = [me, *others]
    if absent := set(range(SEEDS)) - {seed.index for seed in present}:
        return (
            f"waiting for {' and '.join(seeds[index] for index in sorted(absent))}: every seed "
            "needs the same token and the same list of seeds, and a folder of the same run"
        )
    if any(partners(seed, [s for s in present if s is not seed]) for seed in present):
        return "waiting for the members with the newest disks to elect a leader, and to agree"
    holders = " and ".join(seeds[seed.index] for seed in present if seed.mark)
    return (
        f"cannot resume: {holders} has coordinator state that no other seed shares, and one disk "
        "may be out of date. Give another seed its data folder back, or, if they are lost, run "
        "`gridlink recover` there"
    )


def _age(seed: Answer) -> tuple[int, int]:
    return -(seed.mark.revision if seed.mark else -1), seed.index
