"""A run file's components that the user has started, which may outlast the launched ones."""

import logging

from gridlink.config.spec import RunSpec
from gridlink.errors import RunStopped, Timeout
from gridlink.launch.supervision import staying
from gridlink.launch.supervision.survey import Survey
from gridlink.launch.supervision.waking_clock import WakingClock
from gridlink.wire.folder import RunFolder
from gridlink.wire.status import RankStatus, Status

log = logging.getLogger(__name__)

_LOOK = 1.0
_TO_CLOSE = 10.0
"""Seconds for a rank that has nothing left to read. A notebook may never close its link."""


class Unlaunched:
    def __init__(self, run: RunSpec, folder: RunFolder) -> None:
        self._run, self._folder = run, folder
        self._names = {name for name, spec in run.components.items() if not spec.command}
        self._survey, self._clock = Survey(folder, run.lost), WakingClock()
        self._positions: object = None
        self._moved_at = self._next_look = 0.0

    def are_at_work(self) -> bool:
        """A rank that makes no step for `timeouts.stalled` is left to the next job."""
        if not self._names:
            return False
        if (now := self._clock.now()) < self._next_look:
            return True
        self._next_look, self._moved_at = now + _LOOK, self._moved_at or now
        try:
            status = self._survey.take(self._names)
        except (RunStopped, Timeout):
            return False
        if status is None:
            return True
        if not (live := self._live(status)):
            if unread := self._names & {each.consumer for each in status.inputs if each.behind}:
                log.warning("%s has unread steps, which are kept for the next job.", min(unread))
            return False
        names = {rank.component for rank in live}
        if self._positions is None:
            log.warning("Waiting for %s, which this job did not start.", ", ".join(sorted(names)))
        # With no end, streams among these components alone might go on for ever.
        end, specs = self._run.end, self._run.components
        inputs = [each for each in status.inputs if end or each.producer not in names]
        positions = [each.behind for each in inputs], [(r.inputs, r.outputs) for r in live if end]
        if positions != self._positions:
            self._positions, self._moved_at = positions, now
        busy = names & {each.consumer for each in inputs if each.behind}
        busy |= {n for n in names if specs[n].checkpoint_every or (end and specs[n].outputs)}
        if now < self._moved_at + (self._run.stalled if busy else _TO_CLOSE):
            return True
        if busy:
            log.warning("%s has stalled. Its saved steps are kept for the next job.", min(busy))
        return False

    def _live(self, status: Status) -> list[RankStatus]:
        detached = {each.name for each in status.components if each.detached}
        names = {
            name
            for name in self._names
            if self._run.components[name].outputs or name not in detached
            if not staying.has_ended(self._folder, name)
        }
        return [
            r for r in status.ranks if r.component in names and r.state in ("running", "waiting")
        ]
