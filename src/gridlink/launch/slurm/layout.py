"""Which of a job's nodes run which ranks."""

from collections import Counter
from collections.abc import Mapping
from itertools import accumulate

Layout = dict[str, list[str]]
"""For each component, the node of each of its ranks."""


def lay_out(ranks: Mapping[str, int], slots: Mapping[str, int]) -> Layout:
    """Spread the ranks over nodes that have room for them all.

    From the largest down, a component gets nodes of its own as long as the rest still fit. Those
    share what is left. A launcher can only bind ranks to cores on nodes that they have alone.
    """
    waiting = sorted(ranks, key=lambda name: -ranks[name])
    free = list(slots)
    groups: list[tuple[list[str], list[str]]] = []
    while waiting:
        names = waiting[:1]
        count = _fewest(ranks[waiting[0]], free, slots)
        if sum(ranks[name] for name in waiting[1:]) > sum(slots[node] for node in free[count:]):
            names = waiting
            count = _fewest(sum(ranks[name] for name in names), free, slots)
        groups.append((names, free[:count]))
        waiting, free = waiting[len(names) :], free[count:]
    for node in free if groups else ():
        max(groups, key=lambda g: sum(ranks[name] for name in g[0]) / len(g[1]))[1].append(node)
    layout = {}
    for names, nodes in groups:
        rounds = range(max(slots[node] for node in nodes))
        dealt = [node for turn in rounds for node in nodes if turn < slots[node]]
        seats = list(Counter(dealt[: sum(ranks[name] for name in names)]).elements())
        for name in names:
            layout[name], seats = seats[: ranks[name]], seats[ranks[name] :]
    return layout


def shares_a_node(layout: Layout, component: str) -> bool:
    own = set(layout[component])
    return any(own.intersection(nodes) for name, nodes in layout.items() if name != component)


def _fewest(ranks: int, nodes: list[str], slots: Mapping[str, int]) -> int:
    room = accumulate(slots[node] for node in nodes)
    return next(count for count, total in enumerate(room, 1) if total >= ranks)
