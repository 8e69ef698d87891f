"""The demo under `gridlink broker --share`, with etcd. The first three hosts are the seeds.

There is a run for each round, layout and coupler, in turns. Only a coupler's commands and public
API are used, so it may be another release.
"""

import argparse
import io
import itertools
import os
import shlex
import shutil
import subprocess
import sys
import tarfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
import psutil
from msgspec import structs

from benchmarks.scale_meeting import Machine, sleep_until
from benchmarks.scale_phases import CHECKPOINT_STEPS, Phases
from benchmarks.scale_report import report
from benchmarks.scale_usage import Usage
from gridlink.apps.demo import driver, scenario, wiring
from gridlink.apps.demo.ledger import Ledger, Records

__all__ = ["add_options", "report", "run", "runs"]

_PORT = 7700
_REPOSITORY = Path(__file__).absolute().parents[1]
_STOP_SECONDS = 120.0
_RECOVERED_STEPS = 4


def add_options(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--dir", type=Path, required=True, help="a folder for this machine's runs")
    add("--token-file", required=True)
    add("--couplers", nargs="+", metavar="NAME=PYTHON", default=[f"this={sys.executable}"])
    add("--layouts", nargs="+", default=["blocks"], choices=["blocks", "dense", "bilinear"])
    add("--rounds", type=int, default=1)
    add("--size", default="halvard", choices=["halvard", "large"])
    add("--fraction", type=float, help="of that size; by default, the hosts' share of its machines")
    add("--exchanges", type=int, default=60, help="that all ranks begin together")
    add("--step-seconds", nargs="*", type=float, default=[0.2, 2.0])
    add("--steps", type=int, default=60, help="of each length")
    add("--idle-seconds", type=float, default=10)
    add("--one-job", action="store_true", help="with no idle phase, and no second job")
    add("--spare", action="store_true", help="the last host is a spare")
    add("--lose", type=int, metavar="K", help="you will destroy machine K, after it says so")
    add("--lost-dir", type=Path, help="its --dir, if the last host can still read that")
    add("--until-recovered", action="store_true", help="end the run then, with steps left")
    add("--keep", action="store_true", help="the brokers' data and the archive")


def runs(options: argparse.Namespace) -> Iterator[argparse.Namespace]:
    """The options of each run."""
    for turn, layout, coupler in itertools.product(
        range(options.rounds), options.layouts, options.couplers
    ):
        name, _, python = coupler.partition("=")
        own = {"python": os.path.abspath(python), "layout": layout}
        own |= {"dir": options.dir.absolute() / f"{name}-{layout}-{turn}"}
        yield argparse.Namespace(**vars(options) | own, label={"coupler": name, "layout": layout})


def run(options: argparse.Namespace, machine: Machine) -> None:
    share = _Share(options, machine)
    try:
        share.run()
    finally:
        share.end()


def _prepare(options: argparse.Namespace, hosts: list[str], spares: list[str]) -> Phases:
    steady = options.lose is None
    phases = Phases(
        exchanges=options.exchanges * steady,
        lengths=options.step_seconds,
        steps=options.steps,
        lead=0.05 + 0.05 * float(np.log10(len(hosts))),
        holds=steady and not options.one_job,
    )
    whole = scenario.named(options.size)
    wanted = structs.replace(
        whole.scaled(options.fraction or len(hosts) / whole.machines).spread_over(hosts, spares),
        layout="dense" if options.layout == "dense" else "blocks",
        bilinear=options.layout == "bilinear",
        steps=phases.hold + 1,
        step_seconds=max(options.step_seconds, default=0.2),
        checkpoint_steps=CHECKPOINT_STEPS,
        controls=steady,
    )
    driver.prepare(wanted, options.dir)
    command = f"exec {shlex.quote(options.python)} -m benchmarks.scale_rank"
    (options.dir / driver.RUN_FILE).write_text(wiring.run_file(wanted, command, disposable=False))
    for name in ("results", "logs"):
        (options.dir / name).mkdir()
    return phases


class _Share:
    def __init__(self, options: argparse.Namespace, machine: Machine) -> None:
        self._options, self._machine = options, machine
        self._count = count = len(machine.hosts) - options.spare
        self._phases = _prepare(options, list(machine.hosts[:count]), list(machine.hosts[count:]))
        self._ledger, self._log = Ledger(options.dir), options.dir / "logs/share.log"
        wanted = scenario.Scenario.load(options.dir)
        share = machine.index if machine.index < count else options.lose
        self._ranks = sum(wanted.machine_of(place) == share for place in wanted.places())
        self._gridlink = options.python, "-m", "gridlink"
        self._process: subprocess.Popen[bytes] | None = None
        self._usage: Usage | None = None

    def run(self) -> None:
        options, machine = self._options, self._machine
        if machine.index == self._count:
            self._phases.save(options.dir)
            self._ledger.set_start(0)
        start = self._begin_job("new")
        if machine.index < self._count:
            structs.replace(self._phases, behind=machine.behind).save(options.dir)
            self._ledger.set_start(start)
        if machine.index == options.lose:
            self._await(lambda records: records["ended"][:, 2 * CHECKPOINT_STEPS] > 0)
            self._await_loss()
        if options.until_recovered:
            return self._await_recovery()
        if options.lose is None:
            broker = int(self._await(lambda records: records["home_pid"] > 0)["home_pid"][0])
            self._usage = Usage(broker, self._process.pid, self._ledger.path)
        if self._phases.holds:
            self._stand_idle_and_stop(broker)
            self._begin_job("stored")
        self._await_exit()
        if self._process.returncode:
            raise RuntimeError(self._log.read_text()[-1000:])

    def end(self) -> None:
        if self._process:
            self._process.terminate()
            self._deposit()
            self._process.wait()
        for path in [] if self._options.keep else list(self._options.dir.iterdir()):
            if path.is_dir() and path.name not in ("results", "logs", "gathered"):
                shutil.rmtree(path, ignore_errors=True)

    def _begin_job(self, plan: str) -> float:
        """Returns a common time, soon after all ranks have their first frames."""
        machine = self._machine
        sleep_until(began := machine.meet(f"prepared, {plan}", len(machine.hosts)))
        self._start()
        if machine.index == self._count:
            return began
        records = self._await(lambda records: records["resumed"] > began)
        latest = (records[name].max() for name in ("launched", "rejoined", "resumed"))
        note = [float(when + machine.behind) for when in (began, *latest)]
        return machine.meet(f"first frames, {plan}", self._count, note)

    def _stand_idle_and_stop(self, broker: int) -> None:
        machine, hold = self._machine, self._phases.hold
        self._await(lambda records: records["ended"][:, hold] > 0)
        sleep_until(machine.meet("holding", self._count))
        usage, self._usage = self._usage, None
        idle = [*usage.percent_over(self._options.idle_seconds), usage.runs_etcd()]
        machine.meet("idle", self._count, idle)
        if machine.index == 0:
            down = [*self._gridlink, "down", f"--dir={self._options.dir}"]
            subprocess.run(down, stdout=sys.stderr, timeout=_STOP_SECONDS, check=True)
        while self._runs() and psutil.pid_exists(broker):
            time.sleep(0.5)
        self._process.terminate()  # Ranks that stand idle do not notice that the run has stopped.
        self._await_exit()

    def _start(self) -> None:
        hosts, index, path = self._machine.hosts, self._machine.index, self._options.dir
        command = [*self._gridlink, "broker", f"{path}/demo.toml", f"--dir={path}"]
        command += [f"--name=m{index}", f"--machine={hosts[index]}"]
        command += [f"--token-file={self._options.token_file}"]
        command += ["--listen=0.0.0.0", f"--port={_PORT}", f"--advertise={hosts[index]}"]
        command += ["--seeds", ",".join(f"{host}:{_PORT}" for host in hosts[:3])]
        command += ["--share", f"{index}/{self._count}" if index < self._count else "spare"]
        environment = os.environ | {"PYTHONPATH": str(_REPOSITORY)}
        with open(self._log, "ab") as log:
            self._process = subprocess.Popen(command, stdout=log, stderr=log, env=environment)

    def _runs(self) -> bool:
        if time.monotonic() > self._machine.deadline:
            raise TimeoutError("The run has not ended.")
        if self._usage:
            self._usage.sample()
        return self._process.poll() is None

    def _await_exit(self) -> None:
        while self._runs():
            time.sleep(0.5)

    def _await(self, reached: Callable[[Records], Records]) -> Records:
        """Until that holds for all the model ranks here."""
        mapped: dict[Path, Records] = {}
        while self._runs():
            if len(mapped) < self._ranks:
                files = [f for m in scenario.MODELS for f in self._ledger.path.glob(f"{m}-*.npy")]
                mapped = {file: np.load(file, mmap_mode="r") for file in files}
            if len(mapped) == self._ranks and all(reached(one).all() for one in mapped.values()):
                return np.concatenate(list(mapped.values()))
            time.sleep(0.5)
        raise RuntimeError(self._log.read_text()[-1000:])

    def _await_loss(self) -> None:
        """Keep the gatherer up to date, since the records and the time of the loss go with us."""
        print("This machine may be destroyed now.", flush=True)
        while self._runs():
            self._deposit()
            for _ in range(10):
                self._machine.note("alive", time.time() + self._machine.behind)
                time.sleep(0.04)
        raise RuntimeError("The run ended before this machine was lost.")

    def _await_recovery(self) -> None:
        """A run that ends then can have steps enough for a loss that comes late."""
        machine = self._machine
        if machine.index == self._count:
            self._await(lambda records: (records["ended"] > 0).sum(axis=1) >= _RECOVERED_STEPS)
        sleep_until(machine.meet("recovered", self._count))

    def _deposit(self) -> None:
        packed = io.BytesIO()
        with tarfile.open(fileobj=packed, mode="w:gz", compresslevel=1) as archive:
            for name in ("results", "logs"):
                archive.add(self._options.dir / name, name)
        self._machine.note("files", packed.getvalue())
        self._machine.note("behind", self._machine.behind)
