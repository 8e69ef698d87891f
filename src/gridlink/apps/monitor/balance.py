"""How to move ranks between components so that they wait less for each other.

The advice assumes that a component's work divides evenly over however many ranks it has.

A rank that waits inside its own model, as in a global sum, seems to be computing. So where a
component's ranks differ, its work lies between that of its least and its most busy rank.
"""

from collections.abc import Callable, Mapping, Sequence

from msgspec import Struct

from gridlink.apps.monitor.overview import by_component, counted, wall
from gridlink.apps.monitor.text import figure
from gridlink.dates import DAY
from gridlink.spec import RunSpec
from gridlink.status import RankStatus, Status

WORTHWHILE = 0.05
"""The least share of the run's time that a move must save to be advised."""
NEARLY = 0.85


class Load(Struct):
    """One component, in seconds of wall time for each simulated day."""

    ranks: int
    busy: float
    elapsed: float


class Balance(Struct):
    advice: str
    ranks: dict[str, int] = {}
    """The advised ranks of each model, if any should move. They add up to the present total."""


def pace(rank: RankStatus) -> float | None:
    """The seconds that a rank is busy, computing or inside Gridlink, for each simulated day."""
    if not rank.timing or not rank.timing.model_seconds:
        return None
    return (rank.timing.computing + rank.timing.inside) * DAY / rank.timing.model_seconds


def balance(run: RunSpec, status: Status) -> Balance:
    lost = {each.name for each in status.components if each.is_lost}
    copies = {name: ranks for name, ranks in by_component(status).items() if name not in lost}
    least, most = (
        {n: load for n, ranks in copies.items() if (load := _load(ranks, pick))}
        for pick in (min, max)
    )
    uneven = [name for name in most if least[name].busy < NEARLY * most[name].busy]
    apart = _advise(run, most)
    in_step = _advise(run, most | {name: least[name] for name in uneven})
    if in_step == apart or (apart.ranks and in_step.ranks == apart.ranks):
        return apart
    return Balance(
        f"Some ranks of {' and '.join(uneven)} wait for a partner more than the others do. If the "
        f"others wait for them meanwhile, as in a global sum: {in_step.advice} If the others "
        f"truly have more work: {apart.advice}",
        in_step.ranks,
    )


def _advise(run: RunSpec, loads: Mapping[str, Load]) -> Balance:
    producers = {name for name, spec in run.components.items() if spec.outputs}
    models = {name: load for name, load in loads.items() if name in producers}
    if not models:
        return Balance("No model has finished a step yet, so there is nothing to balance.")
    elapsed = max(load.elapsed for load in models.values())
    name, busiest = max(loads.items(), key=lambda item: item[1].busy)
    if name not in models and busiest.busy >= NEARLY * elapsed:
        return Balance(
            f"The run goes at the pace of {name}, which only reads and needs "
            f"{figure(busiest.busy)} s for each simulated day. Give it more ranks, fewer fields, "
            "a coarser grid or a longer period before moving any model's ranks."
        )
    if len(models) == 1:
        return Balance("There is one model, so there are no ranks to move.")
    if run.members:
        return Balance(
            f"The busiest is {name}, with {figure(busiest.busy)} s for each simulated day. No "
            "move of ranks is worked out for an ensemble, whose members must all have as many."
        )
    return _move(models, elapsed)


def _load(ranks: Sequence[RankStatus], pick: Callable[[list[float]], float]) -> Load | None:
    timings = [rank.timing for rank in ranks if rank.timing and rank.timing.model_seconds]
    if not (paces := [seconds for rank in ranks if (seconds := pace(rank))]):
        return None
    return Load(len(ranks), pick(paces), max(wall(t) * DAY / t.model_seconds for t in timings))


def _move(models: Mapping[str, Load], elapsed: float) -> Balance:
    busy = [load.busy for load in models.values()]
    in_turn = (max(busy) + sum(busy)) / 2 < elapsed < sum(busy) / NEARLY
    combine = sum if in_turn else max
    work = {name: load.busy * load.ranks for name, load in models.items()}
    ranks = _deal(work, sum(load.ranks for load in models.values()), in_turn)
    before, after = combine(busy), combine(work[name] / ranks[name] for name in models)
    remark = (
        " The models seem to take turns: a lag on the inputs between them would let them "
        "compute at the same time."
        if in_turn
        else ""
    )
    if after > (1 - WORTHWHILE) * before:
        return Balance(f"No move of ranks between the models would save {WORTHWHILE:.0%}.{remark}")
    moves = ", ".join(
        f"{name} {counted(ranks[name], 'rank')} ({ranks[name] - load.ranks:+})"
        for name, load in models.items()
    )
    return Balance(
        f"Give {moves}. If the models scale evenly, their work for a simulated day "
        f"takes {figure(after)} s instead of {figure(before)} s.{remark}",
        ranks,
    )


def _deal(work: Mapping[str, float], total: int, in_turn: bool) -> dict[str, int]:
    """Give each rank to the slowest model or, if they take turns, to the one that gains most."""
    ranks = dict.fromkeys(work, 1)

    def need(name: str) -> float:
        return work[name] / ranks[name] / (ranks[name] + 1 if in_turn else 1)

    for _ in range(total - len(ranks)):
        ranks[max(ranks, key=need)] += 1
    return ranks
