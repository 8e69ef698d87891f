"""Whether a task that has crashed is worth starting again."""

from collections import Counter
from collections.abc import Collection
from contextlib import suppress

from gridlink.client import admin
from gridlink.errors import GridlinkError
from gridlink.launch.crash_report import Crash, exit_of
from gridlink.launch.tasks import Task
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import NO_ROOM

_PATIENCE = 2.0
_LOST = "DataLost: "


class RestartPolicy:
    """Counts each task's restarts since its component's last complete checkpoint."""

    def __init__(self, folder: RunFolder, most: int, together: bool = False) -> None:
        self._folder, self._most, self._together = folder, most, together
        self.counts: Counter[Task] = Counter()
        self._furthest: dict[str, int] = {}
        """A rewind sets checkpoints back, and taking them again is no progress."""
        self._seen: set[tuple[Task, int, str, str]] = set()

    def needs_rewind(self, crash: Crash) -> bool:
        """Whether it was turned away, through no fault of its own, until the run goes back."""
        return self._together and (crash.error == "ReplayMismatch" or _LOST in crash.words)

    def why_not(self, crash: Crash, group: Collection[Task]) -> str:
        """Empty if the group is to start again, which then counts."""
        if not group:
            return "It has outputs but no checkpoint_every, so it cannot restart."
        turned_away = self.needs_rewind(crash)
        if crash.error and not (crash.doubtful or turned_away):
            return f"A restart would meet the same {crash.error}."
        if NO_ROOM in crash.complaint:
            return "A restart would wait for the same consumer."
        self._heed_checkpoint(crash.task, group)
        tries = self.counts[crash.task]
        if tries >= self._most:
            return f"It had been restarted {tries} time{'' if tries == 1 else 's'}."
        ending = exit_of(crash, "")
        blameless = ending.complaint or ending.is_from_outside or ending.lacks_steps
        if crash.place and not (blameless or turned_away or crash.was_not_launched):
            if (
                signature := (crash.task, crash.status, ending.last_line, crash.place)
            ) in self._seen:
                return "It had been restarted, and crashed at the same step in the same way."
            self._seen.add(signature)
        self.counts.update(group)
        return ""

    def _heed_checkpoint(self, task: Task, group: Collection[Task]) -> None:
        name = task.component
        with suppress(GridlinkError):
            status = admin.status(self._folder, _PATIENCE)
            counted = (each for each in status.components if each.name == name or self._together)
            checkpoint = max(each.restart_time for each in counted)
            if checkpoint > self._furthest.get(name, 0):
                self._furthest[name] = checkpoint
                for each in group:
                    self.counts.pop(each, None)
