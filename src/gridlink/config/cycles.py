"""Finds couplings that can never run, in whatever order each model makes one time's calls.

Only this is assumed of a model: it makes its calls for one time before those for a later one. No
call ever blocks another that was free, so making every call as soon as it is free gets as far as
any order can. If that leaves calls waiting for each other in a ring, so does every order.
"""

import math
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from graphlib import CycleError, TopologicalSorter
from itertools import pairwise

from gridlink.config.coupling import BetweenCoupling, Coupling, as_got, couplings
from gridlink.config.quantities import duration_text
from gridlink.config.spec import ComponentSpec
from gridlink.config.times.periods import Months, Period, longest, most_periods, round_up

MAX_WORK = 300_000
"""Limits looked at. A ring that only forms later than this allows is left to `Deadlock`."""


@dataclass(eq=False)
class _Stream:
    """The puts of one output, or the gets of one input."""

    component: str
    name: str
    every: Period
    next: int = 0
    coupling: Coupling | None = None
    siblings: list["_Stream"] = field(default_factory=list)
    partners: list["_Stream"] = field(default_factory=list)

    def limits(self) -> Iterator[tuple[int, "_Stream", str]]:
        """The first time that must wait for each other stream's next call, and why."""
        for sibling in self.siblings:
            yield sibling.next + 1, sibling, "comes after"
        for partner in self.partners:
            if isinstance(self.coupling, BetweenCoupling):
                yield self.coupling.first_needing(partner.next), partner, "needs"
            elif self.coupling:
                yield partner.next + self.coupling.input.lag, partner, "needs"
            elif coupling := partner.coupling:
                yield coupling.held_from(partner.next), partner, "is held by max_behind until"
                if interval := coupling.checkpoint_every:
                    slowest = min([partner, *partner.siblings], key=lambda stream: stream.next)
                    overdue = coupling.overdue_from(slowest.next - slowest.next % interval)
                    yield overdue, slowest, "is held for a checkpoint that follows"

    def __str__(self) -> str:
        return (
            f'{self.component}\'s {"get" if self.coupling else "put"}("{self.name}", t={self.next})'
        )


def find_cycle(components: Mapping[str, ComponentSpec]) -> tuple[Coupling, str] | None:
    """The input to change, and a message that shows the ring."""
    inputs = couplings(components).values()
    if not any(coupling.looks_ahead or _holds_back(coupling) for coupling in inputs):
        return None
    streams = _streams(components)
    periods = *(s.every for s in streams), *(c.checkpoint_every or 1 for c in inputs)
    period = math.lcm(*(longest(p * 48 if isinstance(p, Months) else p) for p in periods))
    _advance(streams, until=period + sum(c.first + 4 * c.checkpoint_every for c in inputs))
    waits = {
        s: {other: why for limit, other, why in s.limits() if s.next >= limit} for s in streams
    }
    try:
        TopologicalSorter(waits).prepare()
    except CycleError as error:
        ring: list[_Stream] = error.args[1][::-1]
        steps = "".join(f"\n    {a} {waits[a][b]} {b}" for a, b in pairwise(ring))
        for gets, puts in pairwise(ring):
            if gets.coupling and puts in gets.partners and puts.next > gets.next:
                return gets.coupling, (
                    "`between` makes a get wait for a later put, so this run always ends in a "
                    f'cycle of waits:{steps}\nGive this input between = "hold", or a lag of '
                    f"{duration_text(puts.every)}."
                )
        culprit = next(s.coupling for s in ring if s.coupling and _holds_back(s.coupling))
        spec = culprit.each_part()[0].input
        return culprit, (
            f"with a lag of {duration_text(spec.lag)} and max_behind = {spec.max_behind}, this run "
            f"always ends in a cycle of waits:{steps}\n"
            f"Raise max_behind to {most_periods(spec.every, spec.lag)}, or shorten the lag."
        )
    return None


def _holds_back(coupling: Coupling) -> bool:
    """Whether a put can wait for a get of a later time. Every ring has that, or the reverse."""
    served = coupling.each_part()[0].input
    return most_periods(served.every, served.lag) > served.max_behind


def _streams(components: Mapping[str, ComponentSpec]) -> list[_Stream]:
    streams = {
        (component, name): _Stream(component, name, output.every)
        for component, spec in components.items()
        for name, output in spec.outputs.items()
    }
    for coupling in map(as_got, couplings(components).values()):
        puts = streams[coupling.producer, coupling.input.output]
        gets = _Stream(coupling.consumer, coupling.name, coupling.input.every, coupling.first)
        gets.coupling, gets.partners = coupling, [puts]
        puts.partners.append(gets)
        streams[gets.component, gets.name] = gets
    for stream in streams.values():
        spec = components[stream.component]
        names = (name for name in (*spec.outputs, *spec.inputs) if name != stream.name)
        stream.siblings = [streams[stream.component, name] for name in names]
    return list(streams.values())


def _advance(streams: list[_Stream], until: int) -> None:
    """Make every call that is free, up to a time by which the pattern of calls has repeated."""
    work = 0
    moved = True
    while moved and work < MAX_WORK:
        moved = False
        for stream in streams:
            limits = [until, *(limit for limit, _, _ in stream.limits())]
            work += len(limits)
            if (limit := min(limits)) > stream.next:
                stream.next = round_up(stream.every, limit)
                moved = True
