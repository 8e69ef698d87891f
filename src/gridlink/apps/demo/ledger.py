"""What each rank measured and checked, in mapped files that outlive it."""

import time
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.apps.demo.rounds import Arm, round_of
from gridlink.apps.demo.scenario import Scenario

Records = NDArray[Any]
UNREAD = -1
_COST = np.dtype(
    [
        ("steps", "i8"),
        ("seconds", "f8"),
        ("turns", "i8"),  # of arithmetic
        ("cpu", "f8", (3,)),  # the coupler's seconds in the rank, its broker and the consumers
    ]
)


def _record(steps: int) -> np.dtype[Any]:
    each_step = (steps + 1,)
    return np.dtype(
        [
            ("rank", "i8"),
            ("joined", "f8"),  # the wall clock at its first join
            ("launched", "f8"),  # when the process of its latest life started
            ("rejoined", "f8"),  # called join
            ("resumed", "f8"),  # and had its first frames
            ("started", "f8"),  # when it first began to compute
            ("private_before", "i8"),  # bytes of private memory before join
            ("private", "i8"),  # and after its last step
            ("broker", "i8"),  # the most bytes that its machine's broker has had resident
            ("wrong", "i8"),  # values, in all its lives
            ("home", "S64"),  # that broker's name
            ("home_pid", "i8"),
            ("pid", "i8"),  # a consumer's own
            ("rounds", "i8"),  # completed with a sum across all the models
            ("coupled", _COST, each_step),
            ("uncoupled", _COST, (round_of(steps) + 1, len(Arm) - 1)),  # by round and arm
            ("ended", "f8", each_step),  # the wall clock when the step's last get returned
            ("exchange", "f8", each_step),  # seconds from the step's first call until then
            ("put", "f8", each_step),  # seconds that its put took
            ("values", "i8", (steps + 1, 2)),  # checked in each input's read, or UNREAD
            ("sent", "f8", each_step),  # the state's integral between ocean and atmosphere
            ("received", "f8", each_step),
        ]
    )


def _blank(scenario: Scenario, ranks: range) -> Records:
    records = np.zeros(len(ranks), _record(scenario.steps))
    records["rank"] = ranks
    records["values"] = UNREAD
    return records


class Ledger:
    def __init__(self, directory: Path) -> None:
        self.path = directory / "results"
        self._start_file = self.path / "start"

    def create(self, scenario: Scenario, component: str, ranks: range) -> None:
        """Make the records of some ranks, unless an earlier life has."""
        file = self._file(component, ranks)
        if not file.exists():
            self.path.mkdir(exist_ok=True)
            with open(draft := file.with_suffix(".new"), "wb") as stream:  # A restart may kill it.
                np.save(stream, _blank(scenario, ranks))
            draft.replace(file)

    def open(self, component: str, ranks: range) -> Records:
        return np.asarray(np.load(self._file(component, ranks), mmap_mode="r+"))

    def gather(self, scenario: Scenario, component: str) -> Records:
        """The records of all the component's ranks. Those that left none are blank."""
        records = _blank(scenario, range(scenario.ranks[component]))
        for file in self.path.glob(f"{component}-*.npy"):
            some = np.load(file)
            records[some["rank"]] = some
        return records

    def _file(self, component: str, ranks: range) -> Path:
        return self.path / f"{component}-{ranks.start:05}.npy"

    def set_start(self, when: float) -> None:
        """Fix the wall-clock time at which all models begin to compute."""
        self.path.mkdir(exist_ok=True)
        draft = self._start_file.with_suffix(".new")
        draft.write_text(repr(when))
        draft.replace(self._start_file)

    def has_start(self) -> bool:
        return self._start_file.exists()

    def await_start(self) -> None:
        while not self.has_start():
            time.sleep(0.25)
        time.sleep(max(0, float(self._start_file.read_text()) - time.time()))
