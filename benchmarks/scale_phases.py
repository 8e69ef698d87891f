"""The phases of one measured run of the demo, and the model that goes through them.

After a warm-up come exchanges that all ranks begin at one instant, with no work between them. Then
come working steps of each length. At last the ranks stand idle until the job is stopped, and a
second job takes the final step.
"""

import signal
import time
from pathlib import Path
from typing import Self

from msgspec import Struct, json

from gridlink import Link
from gridlink.apps.demo.model import Model

CHECKPOINT_STEPS = 12


class Phases(Struct, frozen=True):
    exchanges: int
    lengths: list[float]
    """Of the working steps, in seconds."""
    steps: int
    """Of each length."""
    lead: float
    """Seconds for the news of a common instant to reach every rank."""
    holds: bool
    """Whether the first job ends by standing idle."""
    behind: float = 0.0
    """What to add to this machine's clock to get the common one."""

    @property
    def together(self) -> range:
        """Like each of the demo's rounds, it begins just after a multiple of four."""
        return range(CHECKPOINT_STEPS + 1, CHECKPOINT_STEPS + 1 + self.exchanges)

    @property
    def working(self) -> dict[float, range]:
        first = self.together.stop
        return {
            seconds: range(first + n * self.steps, first + (n + 1) * self.steps)
            for n, seconds in enumerate(self.lengths)
        }

    @property
    def hold(self) -> int:
        """A checkpoint's step, so far on that the second job repeats none that was measured."""
        measured = self.together.stop + len(self.lengths) * self.steps
        return (measured // CHECKPOINT_STEPS + 1) * CHECKPOINT_STEPS

    def save(self, directory: Path) -> None:
        (draft := directory / "phases.new").write_bytes(json.encode(self))
        draft.replace(directory / "phases.json")

    @classmethod
    def load(cls, directory: Path) -> Self:
        return json.decode((directory / "phases.json").read_bytes(), type=cls)


class PhasedModel(Model):
    _phases: Phases | None = None

    def _begin(self, link: Link, step: int, directory: Path) -> None:
        super()._begin(link, step, directory)
        self._phases = Phases.load(directory)
        self._place = self._scenario.places(self._name)[self._rank]

    def _seconds(self, step: int) -> float:
        return next((s for s, steps in self._phases.working.items() if step in steps), 0.0)

    def _exchange(self, link: Link, step: int) -> None:
        phases = self._phases
        if phases and step in phases.together:
            with self._meter.own_code():
                self._sum.sum()
                instant = self._sum.sum((time.time() + phases.behind) * (self._place == 0))
                instant += phases.lead - phases.behind
                time.sleep(max(0, instant - time.time()))
            super()._exchange(link, step)
            self._record["exchange"][step] = self._record["ended"][step] - instant
            with self._meter.own_code():
                self._sum.sum()  # Checking would take the core from ranks that still exchange.
        else:
            super()._exchange(link, step)
        if phases and phases.holds and step == phases.hold:
            signal.pause()
