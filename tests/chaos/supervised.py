"""Kills ranks and brokers at random under Gridlink's own supervisors, which must finish the run."""

import argparse
import random
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil

from gridlink.wire.folder import RunFolder
from tests.harness import gridlink_command
from tests.launch import runs

_PATIENCE = 120
_MACHINES = 5
_READERS = [(name, rank) for name in ("ocean", "atmosphere") for rank in range(5)]
_READERS += [("viewer", 0), ("viewer", 1)]


class Job:
    """One `gridlink run`, or a `gridlink broker --share` for each machine."""

    def __init__(self, path, shares, restarts):
        self.path, self.file, self._shares = path, path / "run.toml", shares
        self._seeds, self._restarts = runs.free_seeds(), restarts
        self.roots = []

    def start(self, command):
        with open(self.path / "output", "ab") as log:
            self.roots.append(psutil.Popen(command, stdout=log, stderr=subprocess.STDOUT))

    def begin(self):
        self.roots, restarts = [], ("--restarts", self._restarts)
        if not self._shares:
            self.start(gridlink_command("run", self.file, "--dir", self.path / "disk0", *restarts))
        for index in range(_MACHINES * self._shares):
            runs.start_machine(self, self._seeds, index, f"{index}/{_MACHINES}", *restarts)

    def family(self):
        """The brokers of `gridlink run` are not its children."""
        found = self.brokers()
        for root in self.roots:
            with suppress(psutil.Error):
                found += root.children(recursive=True)
        return found

    def ranks(self):
        return [p for p in self.family() if any(w.endswith("model.py") for w in _words(p))]

    def brokers(self):
        folders, found = [RunFolder(folder) for folder in self.path.glob("disk*")], []
        names = ["b0", "b1", "b2", *(f"m{index}" for index in range(_MACHINES))]
        for card in filter(None, (folder.card(name) for folder in folders for name in names)):
            with suppress(psutil.Error):
                if str(self.path) in " ".join((process := psutil.Process(card.pid)).cmdline()):
                    found.append(process)
        return found

    def reads(self, name, rank):
        with suppress(FileNotFoundError):
            return runs.reads(self, name, rank)
        return []

    def await_progress(self):
        goal = max(max(self.reads(*reader), default=0) for reader in _READERS) + 10
        deadline = time.monotonic() + _PATIENCE
        while min(max(self.reads(*reader), default=0) for reader in _READERS) < goal:
            if any(root.poll() is not None for root in self.roots):
                sys.exit(f"BREACH: a supervisor has ended; see {self.path}")
            if time.monotonic() > deadline:
                sys.exit(f"BREACH: a hang; see {self.path}")
            time.sleep(0.2)


def _words(process):
    with suppress(psutil.Error):
        return process.cmdline()
    return []


def _kill(processes):
    for process in processes:
        with suppress(psutil.Error):
            process.kill()


def strike(job, chance):
    kind = chance.choice(["rank", "ranks", "ranks in turn", "broker", "broker and rank", "stop"])
    print(time.strftime("%H:%M:%S"), kind, flush=True)
    if "broker" in kind:
        _kill(chance.sample(job.brokers(), 1))
    for _ in range(4 if "turn" in kind else "rank" in kind):
        ranks = job.ranks()
        _kill(chance.sample(ranks, min(len(ranks), 4 if kind == "ranks" else 1)))
        time.sleep(chance.choice([0, 0.1, 0.5, 1]))
    if kind == "stop":
        family = job.family()
        for root in job.roots:
            root.terminate()
        if left := psutil.wait_procs([*job.roots, *family], _PATIENCE)[1]:
            sys.exit(f"BREACH: {left} outlived the stop; see {job.path}")
        job.begin()
    time.sleep(6 * ("broker" in kind))  # A broker is restarted ten times a minute at most.


def main():
    parser = argparse.ArgumentParser("python -m tests.chaos.supervised", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, default=20)
    parser.add_argument("--shares", action="store_true", help="five machines, with etcd")
    parser.add_argument("--restarts", type=int, default=1000, help="for the supervisors")
    options = parser.parse_args()
    job = Job(Path(tempfile.mkdtemp(prefix="gridlink-chaos-")), options.shares, options.restarts)
    text = runs.coupled(checkpoints=True, ranks=5, viewer=True)
    job.file.write_text(text.replace(f' {runs.STEPS}"', ' 100000000"'))
    chance = random.Random(options.seed)
    try:
        job.begin()
        job.await_progress()
        for _ in range(options.faults):
            strike(job, chance)
            job.await_progress()
    finally:
        _kill([*job.family(), *job.roots])
    for reader in _READERS:
        gaps = set(range(last := max(reads := job.reads(*reader)))) - set(reads)
        if gaps and reader[0] != "viewer":  # A viewer may die between a get and its note of it.
            sys.exit(f"BREACH: {reader} never read {sorted(gaps)}; see {job.path}")
    if "AssertionError" in (job.path / "output").read_text():
        sys.exit(f"BREACH: a wrong value; see {job.path}")
    print(f"The run went on through {options.faults} faults, to step {last}.")
    shutil.rmtree(job.path)


if __name__ == "__main__":
    main()
