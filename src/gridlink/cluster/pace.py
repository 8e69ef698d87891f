"""How long a job would need from a new cut to the next, at the best pace that it has shown."""

from math import inf

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.config.cuts import cut_period
from gridlink.config.times.periods import next_due

_NOTICE = 2.0
"""Seconds by which a cut may be seen late, since only a launcher's report brings a look."""


class Pace:
    def __init__(self, view: ClusterMetadata) -> None:
        self._view = view
        self._cut: tuple[int, int] | None = None
        """The history, and its last cut."""
        self._cut_at: float | None = None
        """When that was made, if this was seen. The time to a job's first includes its start."""
        self._best = inf
        """Seconds for each second of the models."""

    def next_cut_needs(self, now: float) -> float:
        """The seconds to the next cut, or to the job's end. It is 0 unless a cut is new."""
        view, before = self._view, self._cut
        self._cut = history, cut = view.run.history, view.last_cut()
        if before == self._cut:
            return 0.0
        if before is None or before[0] != history or before[1] > cut:
            self._cut_at = None
            return 0.0
        if self._cut_at is not None:
            self._best = min(self._best, max(0.0, now - self._cut_at - _NOTICE) / (cut - before[1]))
        self._cut_at = now
        if self._best == inf or not (period := cut_period(view.spec)):
            return 0.0
        ends = view.spec.end, view.run.job.end if view.run.job else 0
        return self._best * (min([next_due(period, cut), *filter(None, ends)]) - cut)
