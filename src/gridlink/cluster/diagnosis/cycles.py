"""Finds the ranks that wait for each other.

A cycle is a deadlock only if every rank in it already stood where it does at the survey before. A
rank between brief polls may yet do something else, so its cycle must last for `stalled`. One
that polls several inputs is in a cycle only if none of them can come. If ranks catch `Deadlock` and
make the same calls again, their cycle is named at once, and raises when it has lasted as the first.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Container, Mapping
from dataclasses import dataclass

from gridlink.cluster.diagnosis.root_cause import Rank, Root, Waiter
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.walks import Walk, filtered, portions
from gridlink.config.coupling import Coupling
from gridlink.wire.report import BRIEF, Failure, RankReport, Wait

Edges = dict[object, list[object]]
Standing = tuple[object, ...]
"""A life, what it waits for, and how far it has put and read. It is the same through all polls."""


@dataclass(slots=True)
class Stillness:
    """What surveys know of a rank that keeps one standing."""

    since: float
    """How long its wait had lasted, when a survey first found it standing so."""
    was_deadlocked: bool = False


class CycleFinder:
    def __init__(
        self, view: ClusterMetadata, ranks: Mapping[Rank, RankReport], waits: Mapping[Waiter, Wait]
    ) -> None:
        self._view, self._ranks, self._waits = view, ranks, waits
        self._still_for: dict[Waiter, float] = {}
        """Of those that an earlier survey found."""
        self._stillness: dict[Waiter, Stillness] = {}
        self._ends: dict[object, Waiter] = {}
        """For a poll, the get that its rank would leave off if the poll's read came."""

    def compare(self, earlier: Mapping[Standing, Stillness]) -> Walk[dict[Standing, Stillness]]:
        """Gives what the next survey is to compare its waits with."""
        still = {}
        for waiter, wait in self._waits.items():
            for name in wait.others:
                self._ends[Waiter(waiter.key, name)] = waiter
            standing = _standing(self._ranks[waiter.key], wait)
            if known := earlier.get(standing):
                known.since = min(known.since, wait.seconds)
                self._still_for[waiter] = wait.seconds - wait.unasked - known.since
            still[standing] = self._stillness[waiter] = known or Stillness(wait.seconds)
            yield 1
        return still

    def find(
        self,
        needs: Edges,
        claimed: Container[object],
        claim: Callable[[Root, list[object]], Walk[None]],
    ) -> Walk[None]:
        """Gives `claim` each cycle with its nodes. It adds all that leads to them to `claimed`."""

        def search(edges: Edges, is_stuck: Callable[[Waiter], bool], error: str) -> Walk[None]:
            stuck = yield from _leading_to_cycles(edges, is_stuck, self._ends)
            for node in stuck:
                path: dict[object, int] = {}
                while node not in path and node not in claimed:
                    path[node] = len(path)
                    node = next(filter(stuck.__contains__, edges[node]))
                    yield 1
                if node in path:
                    cycle = list(path)[path[node] :]
                    for each in cycle if error == "Deadlock" else ():
                        if isinstance(each, Waiter):
                            self._stillness[each].was_deadlocked = True
                    yield from claim(self._root(cycle, error), cycle)

        yield from search(needs, self._is_deadlocked, "Deadlock")
        polling = yield from filtered(self._is_polling, self._still_for)
        if any(map(self._is_stalled, polling)):
            edges = dict(needs)
            for some in portions(need for each in needs.values() for need in each):
                edges |= {root: self._polls_of(root) for root in some if isinstance(root, Root)}
                yield len(some)
            yield from search(edges, self._is_stalled, "PeerStalled")
        if (yield from filtered(self._tries_again, self._still_for)):
            yield from search(needs, self._tries_again, "")

    def _tries_again(self, waiter: Waiter) -> bool:
        return self._stillness[waiter].was_deadlocked and not self._is_polling(waiter)

    def _is_polling(self, waiter: Waiter) -> bool:
        return bool(waiter.poll) or self._waits[waiter].may_go_on

    def _is_deadlocked(self, waiter: Waiter) -> bool:
        wait = self._waits[waiter]
        may_time_out = wait.may_go_on or (wait.call == "get" and wait.seconds < BRIEF)
        counts = not waiter.poll or waiter in self._ends
        return waiter in self._still_for and counts and not may_time_out

    def _is_stalled(self, waiter: Waiter) -> bool:
        return self._still_for.get(waiter, 0.0) >= self._view.spec.stalled

    def _polls_of(self, root: Root) -> list[object]:
        """Those that its rank has not given up, if it is a live one."""
        report = self._ranks.get(key := (root.component, root.rank))
        if not (report and root.coupling and root.kind in ("computing", "behind")):
            return []
        stalled = self._view.spec.stalled
        return [Waiter(key, wait.name) for wait in report.polls if wait.unasked < stalled]

    def _root(self, nodes: list[object], error: str) -> Root:
        """With no `error`, the cycle is only named."""
        cycle = [node for node in nodes if isinstance(node, Waiter)]
        at = cycle.index(min(cycle))
        cycle = cycle[at:] + cycle[:at]
        steps = [f"{_name(each.key)} in {call_text(self._waits[each])}" for each in cycle[:8]]
        first, time = cycle[0].key, self._waits[cycle[0]].time
        chain = ", which waits for ".join([*steps[1:], _name(first)])
        text = f"deadlock: {steps[0]} waits for {chain}. {self._way_out(cycle)}"
        if not error:
            return Root("deadlock", *first, time, text)
        return Root("deadlock", *first, time, text, Failure(error, text, *first, time), 0)

    def _way_out(self, cycle: list[Waiter]) -> str:
        view = self._view
        for waiter, ((reader, _), _) in zip(cycle, [*cycle[1:], cycle[0]], strict=True):
            wait = self._waits[waiter]
            if wait.call == "get" and view.components[reader].unvouched:
                return (
                    f"{reader} has restarted, and its new puts are served only once all its ranks "
                    "have vouched for their saved ones. Have each repeat those puts, or ask "
                    "link.next_time(output) before its first get."
                )
            held = waiter.key[0], wait.name, reader
            for coupling in view.couplings.values() if wait.call == "put" else ():
                ends = coupling.producer, coupling.input.output, coupling.consumer
                if ends == held and is_overdue(view, coupling, wait.time):
                    last = view.components[reader].checkpoint
                    return (
                        f"{reader} has completed no checkpoint since t={last}, and is two "
                        "intervals overdue. Have all its ranks call checkpoint(), or raise its "
                        "checkpoint_every."
                    )
            is_read = any(
                (each.producer, each.input.output, each.consumer) == held
                for each in view.couplings.values()
            )
            if wait.call == "put" and view.spec.rewinds_by_itself and not is_read:
                return (
                    f"{held[0]} is too far past the last cut, at t={view.last_cut()}. Have all of "
                    f"{reader}'s ranks take each checkpoint that is due, or raise checkpoint_every."
                )
        if all(self._waits[waiter].call == "put" for waiter in cycle):
            return "Raise max_behind, shorten a lag, or have one model get before it puts."
        return "Put before getting, give one input a lag, or raise max_behind."


def is_overdue(view: ClusterMetadata, coupling: Coupling, time: int) -> bool:
    """Whether the put at this time is held for the consumer's next checkpoint."""
    checkpoint = view.components[coupling.consumer].checkpoint
    return coupling.checkpoint_every != 0 and coupling.overdue_from(checkpoint) <= time


def call_text(wait: Wait) -> str:
    return f'{wait.call}("{wait.name}", t={wait.time})'


def reverse(edges: Edges) -> Walk[Edges]:
    found: Edges = defaultdict(list)
    for some in portions((node, other) for node, others in edges.items() for other in others):
        for node, other in some:
            found[other].append(node)
        yield len(some)
    return found


def _name(key: Rank) -> str:
    return f"{key[0]} rank {key[1]}"


def _standing(report: RankReport, wait: Wait) -> Standing:
    call = wait.name, wait.time, wait.ticket if wait.call == "put" else 0
    progress = sum(report.outputs.values()), sum(report.inputs.values()), report.checkpoints
    return report.component, report.rank, report.life, call, progress


def _leading_to_cycles(
    needs: Edges, is_stuck: Callable[[Waiter], bool], ends: Mapping[object, Waiter]
) -> Walk[dict[object, None]]:
    """A call needs all that it waits for. A rank that polls goes on with any of its reads."""
    nodes = yield from filtered(lambda node: not isinstance(node, Waiter) or is_stuck(node), needs)
    stuck, counts = dict.fromkeys(nodes), Counter[object]()
    for node in stuck:
        counts[node] = sum(map(stuck.__contains__, needs[node]))
        yield 1 + len(needs[node])
    needed_by = yield from reverse({node: needs[node] for node, count in counts.items() if count})

    def is_free(node: object) -> bool:
        return not counts[node] or (isinstance(node, Root) and counts[node] < len(needs[node]))

    free = yield from filtered(is_free, stuck)
    free += (get for poll, get in ends.items() if poll not in stuck)
    for node in free:
        if node in stuck:
            del stuck[node]
            for other in needed_by.get(node, ()):
                counts[other] -= 1
                if is_free(other):
                    free.append(other)
                yield 1
            if node in ends:
                free.append(ends[node])
        yield 1
    return stuck
