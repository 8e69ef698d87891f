"""Running the demo's programs on this host."""

import logging
import os
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np

from gridlink import RunHandle
from gridlink.apps.demo.ledger import Ledger, Records
from gridlink.apps.demo.scenario import CONSUMERS, MODELS, Scenario
from gridlink.apps.demo.wiring import run_file
from gridlink.apps.demo.world import World
from gridlink.apps.monitor.history import recording
from gridlink.errors import ConfigError, GridlinkError
from gridlink.util.logs import tail
from gridlink.util.threads import ONE_THREAD

log = logging.getLogger(__name__)

RUN_FILE = "demo.toml"
_RESTARTS = 3
_POLL_SECONDS = 0.1


def prepare(scenario: Scenario, directory: Path) -> None:
    """Write what the programs and the brokers need to know."""
    if (directory / "results").exists() or RunHandle(directory).exists:
        raise ConfigError(f"{directory} already holds a run. Delete it, or give another --dir.")
    if scenario.ocean_file or scenario.atmosphere_file:
        World(scenario)  # A bad grid file is refused before anything starts.
    directory.mkdir(parents=True, exist_ok=True)
    scenario.save(directory)
    (directory / RUN_FILE).write_text(run_file(scenario))


def run_here(directory: Path, watch: "Callable[[Job], None]") -> None:
    """Run a prepared demo on this host, with a broker for each simulated machine."""
    job = Job(directory)
    try:
        job.handle.up(directory / RUN_FILE, brokers=job.scenario.machines, simulate_machines=True)
        with recording(job.handle):
            job.run(watch)
    finally:
        job.handle.down()


class Job:
    """The programs of all machines. The brokers are somebody else's."""

    def __init__(self, directory: Path) -> None:
        self.scenario = Scenario.load(directory)
        self.handle = RunHandle(directory)
        self.ledger = Ledger(directory)
        self.records: dict[str, Records] = {}
        self.programs: dict[str, subprocess.Popen[bytes]] = {}
        for component in self.scenario.components:
            ranks = range(self.scenario.ranks[component])
            self.ledger.create(self.scenario, component, ranks)
            self.records[component] = self.ledger.open(component, ranks)
        self._restarts = dict.fromkeys(self.records, 0)

    def run(self, watch: "Callable[[Job], None]") -> None:
        """Call `watch` often until all programs have ended."""
        try:
            for component in self.records:
                self._start(component)
            while self.programs:
                time.sleep(_POLL_SECONDS)
                self._reap()
                if self.exchanges and not self.ledger.has_start():
                    self.ledger.set_start(time.time() + 0.5)
                watch(self)
        finally:
            for program in self.programs.values():
                program.kill()
                program.wait()

    @property
    def exchanges(self) -> int:
        """How many exchanges the slowest model rank has completed."""
        ended = (records["ended"] for name, records in self.records.items() if name in MODELS)
        return min((int(np.count_nonzero(times, axis=1).min()) for times in ended), default=0)

    def _start(self, component: str) -> None:
        directory = str(self.handle.path)
        command = [sys.executable, "-P", "-m", "gridlink.apps.demo", directory, component]
        file = self.handle.log_file(component)
        file.parent.mkdir(exist_ok=True)
        with file.open("ab") as output:
            self.programs[component] = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                env=os.environ | ONE_THREAD,
                process_group=0,
            )

    def _reap(self) -> None:
        for component, program in list(self.programs.items()):
            if program.poll() is None:
                continue
            del self.programs[component]
            if program.returncode == 0:
                continue
            can_restart = component in CONSUMERS or self.scenario.checkpoint_steps
            if not can_restart or self._restarts[component] == _RESTARTS:
                file = self.handle.log_file(component)
                raise GridlinkError(f"The {component} failed. {file} ends with:\n{tail(file)}")
            self._restarts[component] += 1
            log.warning("the %s crashed; starting it again", component)
            self._start(component)
