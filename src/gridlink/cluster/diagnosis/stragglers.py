"""The ranks whose own computing has come to take twice as long, and slows their steps.

Each is compared only with its own past, so an imbalance between ranks names nobody. A spell must
last for several windows, so neither does one long step, such as that which writes restart files.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from gridlink.cluster.diagnosis.root_cause import Rank
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.walks import Walk
from gridlink.wire.report import RankReport
from gridlink.wire.status import Timing

_WINDOWS = 6
"""In `timeouts.lost`."""
_SECONDS_A_RANK = 0.01
"""A window is at least so long, or a large run's surveys would keep its coordinator busy."""
_SPELL = 3
_SLOWER, _LEAST_WASTE = 2.0, 0.25
"""Computing takes so much longer in a slow window, and wastes at least this share of it."""


class Straggler(NamedTuple):
    life: int
    slowdown: float
    """How many times as long as before its steps now take."""
    wasted: float
    """The seconds that this has cost, but for its worst window."""
    time: int
    usual: float
    """The seconds that it used to take for each second of the model."""


@dataclass
class _Watch:
    life: int
    usual: Timing
    """Its whole life, until it last kept its pace."""
    last: Timing
    wasted: list[float] = field(default_factory=list)
    """In each window since."""
    pace: float = 0.0
    """In the last window."""


class Stragglers:
    def __init__(self, view: ClusterMetadata) -> None:
        self._view = view
        self._watches: dict[Rank, _Watch] = {}
        self.found: dict[Rank, Straggler] = {}

    @property
    def window(self) -> float:
        return max(self._view.spec.lost / _WINDOWS, self._view.spec.ranks * _SECONDS_A_RANK)

    def note(self, reports: Mapping[Rank, RankReport]) -> Walk[None]:
        window, earlier, found = self.window, self._watches, {}
        self._watches = {}
        for key, report in reports.items():
            yield 1
            if not (timing := report.timing) or report.closed or report.away != 0:
                continue
            watch = earlier.get(key)
            if not (watch and watch.life == report.life):
                watch = _Watch(report.life, timing, timing)
            self._watches[key], gain = watch, _since(watch.last, timing)
            if gain.model_seconds > 0 and _wall(gain) >= window:
                is_known = watch.usual.model_seconds > 0 and _wall(watch.usual) >= window
                if is_known and (wasted := _waste(watch.usual, gain)):
                    watch.wasted.append(wasted)
                else:
                    watch.usual, watch.wasted = timing, []
                watch.last, watch.pace = timing, _pace(gain)
            if len(watch.wasted) >= _SPELL:
                usual, wasted = _pace(watch.usual), sum(watch.wasted) - max(watch.wasted)
                slowdown, time = watch.pace / usual, report.time or 0
                found[key] = Straggler(watch.life, slowdown, wasted, time, usual)
        self.found = found


def _waste(usual: Timing, window: Timing) -> float:
    """A rank that only waits less than before has cost nothing."""
    share = window.model_seconds / usual.model_seconds
    wasted = min(window.computing - share * usual.computing, _wall(window) - share * _wall(usual))
    is_slow = window.computing >= _SLOWER * share * usual.computing
    return wasted if is_slow and wasted >= _LEAST_WASTE * _wall(window) else 0.0


def _since(old: Timing, new: Timing) -> Timing:
    return Timing(
        new.computing - old.computing,
        new.waiting - old.waiting,
        new.inside - old.inside,
        new.model_seconds - old.model_seconds,
    )


def _wall(timing: Timing) -> float:
    return timing.computing + timing.waiting + timing.inside


def _pace(timing: Timing) -> float:
    return _wall(timing) / timing.model_seconds
