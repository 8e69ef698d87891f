"""A run's status as Prometheus metrics. There are no series for single ranks."""

import logging
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from typing import get_args

from prometheus_client import CollectorRegistry
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from gridlink import RunHandle
from gridlink.apps.monitor.overview import by_component, delaying_causes, overview, total_timing
from gridlink.apps.monitor.screen import live_status
from gridlink.errors import RunStopped, Timeout
from gridlink.spec import RunSpec
from gridlink.status import CauseKind, RankState, Status

log = logging.getLogger(__name__)
Rows = Iterable[tuple[Sequence[str], float | None]]


class RunCollector(Collector):
    """Asks the coordinator at each scrape."""

    def __init__(self, handle: RunHandle) -> None:
        self._handle = handle
        self._run = handle.spec()

    def collect(self) -> Iterator[Metric]:
        try:
            status = live_status(self._handle, timeout=5)
        except (RunStopped, Timeout) as error:
            log.debug("%s", error)
            status = None
        yield from families(self._run, status)


def registry(handle: RunHandle) -> CollectorRegistry:
    made = CollectorRegistry()
    made.register(RunCollector(handle))
    return made


def families(run: RunSpec, status: Status | None) -> Iterator[Metric]:
    def family(name: str, meaning: str, labels: Sequence[str], rows: Rows) -> Metric:
        kind = CounterMetricFamily if name.endswith("_total") else GaugeMetricFamily
        made = kind(f"gridlink_{name}", meaning, labels=["run", *labels])
        for values, number in rows:
            if number is not None:
                made.add_metric([run.name, *values], number)
        return made

    yield family("up", "Whether the run's coordinator answers.", [], [([], status is not None)])
    if status is None:
        return
    view, ranks = overview(run, status), by_component(status)
    yield family(
        "model_time_seconds",
        "Model time of the component's slowest rank.",
        ["component"],
        (([each.name], each.time) for each in status.components),
    )
    yield family(
        "simulated_years_per_day",
        "Speed of the component's slowest rank since it started.",
        ["component"],
        (([each.name], each.sypd) for each in view.components),
    )
    yield family(
        "ranks",
        "Ranks in each state.",
        ["component", "state"],
        (([c.name, s], c.states.get(s, 0)) for c in view.components for s in get_args(RankState)),
    )
    yield family(
        "rank_seconds_total",
        "Wall time of the component's ranks in their present lives, by what they did.",
        ["component", "activity"],
        (
            ([each.name, activity], getattr(total_timing(ranks[each.name]), activity))
            for each in status.components
            for activity in ("computing", "waiting", "inside")
        ),
    )
    for name, meaning, attribute in (
        ("reads_behind", "Saved reads that the consumer's slowest rank has not made.", "behind"),
        ("reads_behind_limit", "The input's max_behind, at which puts are held.", "max_behind"),
    ):
        rows: Rows = (([i.consumer, i.input], getattr(i, attribute)) for i in status.inputs)
        yield family(name, meaning, ["component", "input"], rows)
    held: Counter[tuple[str, str]] = Counter()
    for cause in delaying_causes(run, status):
        held[cause.component, cause.kind] += sum(cause.waiters.values())
    for component in status.components:
        held.update({(component.name, kind): 0 for kind in get_args(CauseKind)})
    yield family(
        "held_ranks",
        "Ranks held up, by the component at the root of their wait and the kind of cause.",
        ["component", "kind"],
        held.items(),
    )
    yield family(
        "ranks_lacking_copy",
        "Joined ranks whose data is not whole on two brokers.",
        [],
        [([], view.placed - view.two_copies)],
    )
    for name, meaning, numbers in (
        ("up", "Whether the broker serves.", [b.state != "down" for b in status.brokers]),
        ("memory_bytes", "Data in its memory.", [b.memory_bytes for b in status.brokers]),
        ("disk_bytes", "Data on its disk.", [b.disk_bytes for b in status.brokers]),
        ("slow", "Whether its machine is slow.", [bool(b.slow) for b in status.brokers]),
        ("disk_failing", "Whether writes fail.", [bool(b.disk_error) for b in status.brokers]),
    ):
        rows = zip(([broker.name] for broker in status.brokers), numbers, strict=True)
        yield family(f"broker_{name}", meaning, ["broker"], rows)
