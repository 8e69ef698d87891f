"""Kills ranks and brokers at random under Gridlink's own supervisors, which must finish the run."""

import argparse
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import psutil

from gridlink.client import admin
from gridlink.launch.strays import is_alive, send
from gridlink.wire.folder import RunFolder
from tests.harness import gridlink_command
from tests.support.launch import runs

_PATIENCE = 120
_TEXT = runs.coupled(checkpoints=True, ranks=5, viewer=True)
_TOGETHER = 'storage.recover = "together"\n' + _TEXT.replace(
    f"{runs.MODEL} viewer", f"env AS='gridlink view ' {runs.MODEL} viewer"
)
"""The model ignores those words. They let it restart alone, as Gridlink's own viewer does."""
_ACCEPTING = _TEXT + 'lost_reads = "accept"\n'
"""Like Gridlink's own viewer, this one then goes on when both copies of a step are lost."""
_READERS = [(name, rank) for name in ("ocean", "atmosphere") for rank in range(5)]
_READERS += [("viewer", 0), ("viewer", 1)]


class Job:
    """One `gridlink run`, or a `gridlink broker --share` for each machine."""

    program = "model.py"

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
        for index in range(self._shares):
            runs.start_machine(self, self._seeds, index, f"{index}/{self._shares}", *restarts)

    def family(self):
        """The brokers of `gridlink run` are not its children."""
        found = self.brokers()
        for root in filter(is_alive, self.roots):
            with suppress(psutil.Error):
                found += root.children(recursive=True)
        return found

    def ranks(self):
        return [p for p in self.family() if any(w.endswith(self.program) for w in _words(p))]

    def brokers(self):
        """The seeds come first."""
        folders, found = [RunFolder(folder) for folder in self.path.glob("disk*")], []
        names = ["b0", "b1", "b2", *(f"m{index}" for index in range(self._shares))]
        for card in filter(None, (folder.card(name) for name in names for folder in folders)):
            with suppress(psutil.Error):
                if str(self.path) in " ".join((process := psutil.Process(card.pid)).cmdline()):
                    found.append(process)
        return found

    def reads(self, name, rank):
        with suppress(FileNotFoundError):
            return runs.reads(self, name, rank)
        return []

    def await_progress(self, goal=0):
        goal = goal or max(max(self.reads(*reader), default=0) for reader in _READERS) + 10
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
    send(processes, signal.SIGKILL)


def _outliving(processes):
    deadline = time.monotonic() + _PATIENCE
    while (left := list(filter(is_alive, processes))) and time.monotonic() < deadline:
        time.sleep(0.05)
    return left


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
        if left := _outliving([*job.roots, *family]):
            sys.exit(f"BREACH: {left} outlived the stop; see {job.path}")
        job.begin()
    time.sleep(6 * ("broker" in kind))  # A broker is restarted ten times a minute at most.


def strike_a_pair(job, chance):
    ranks = admin.status(RunFolder(job.path / "disk0"), _PATIENCE).ranks
    names = chance.choice(ranks).holders
    print(time.strftime("%H:%M:%S"), "both holders:", *names, flush=True)
    cards = (RunFolder(job.path / f"disk{name[1:]}").card(name) for name in names)
    send(brokers := [psutil.Process(card.pid) for card in cards], signal.SIGSTOP)
    _kill(brokers)


def go_on(job, chance, faults, text, strike=strike):
    job.file.write_text(text.replace(f' {runs.STEPS}"', ' 100000000"'))
    job.begin()
    job.await_progress()
    for _ in range(faults):
        strike(job, chance)
        job.await_progress()


def end(job, chance, text):
    """One fault strikes in the last steps, or while the machines agree to stop."""
    job.file.write_text(text)
    (hold := job.path / f"hold-ocean-{runs.STEPS - 1}").touch()
    job.begin()
    job.await_progress(runs.STEPS - 2)
    kind = chance.choice(
        ["rank", "broker", "seed", "broker and rank", "paused broker", "paused seed"]
    )
    family, ranks, brokers = job.family(), job.ranks(), job.brokers()
    broker = chance.choice(brokers[:3] if "seed" in kind else brokers)
    print(time.strftime("%H:%M:%S"), kind, flush=True)
    hold.unlink()
    time.sleep(chance.random() * (0.15 if "rank" in kind else chance.choice([0.2, 1, 2])))
    if "rank" in kind:
        _kill([chance.choice(ranks)])
    if "paused" in kind:
        with suppress(psutil.Error):
            broker.suspend()
            time.sleep(chance.choice([0.5, 2, 6, 12]))
            broker.resume()
    elif kind != "rank":
        _kill([broker])
    if left := _outliving(job.roots):
        sys.exit(f"BREACH: {left} did not end; see {job.path}")
    if any(statuses := [root.wait() for root in job.roots]):
        sys.exit(f"BREACH: the supervisors ended with {statuses}; see {job.path}")
    if left := _outliving([*family, *job.brokers()]):
        sys.exit(f"BREACH: {left} outlived the run; see {job.path}")


def check(options, story, steps=0):
    """Play it in a new folder. Returns the last step that was read."""
    path = Path(tempfile.mkdtemp(prefix="gridlink-chaos-"))
    job = Job(path, options.shares, options.restarts)
    try:
        story(job)
    finally:
        _kill([*job.family(), *job.roots])
    for reader in _READERS:
        gaps = set(range(max(steps, last := max(reads := job.reads(*reader))))) - set(reads)
        if gaps and reader[0] != "viewer":  # A viewer may die between a get and its note of it.
            sys.exit(f"BREACH: {reader} never read {sorted(gaps)}; see {path}")
    if "AssertionError" in (path / "output").read_text():
        sys.exit(f"BREACH: a wrong value; see {path}")
    if any("Traceback" in log.read_text() for log in path.glob("disk*/logs/[bm][0-9]*.log")):
        sys.exit(f"BREACH: a broker has a traceback; see {path}")
    shutil.rmtree(path)
    return last


def main():
    parser = argparse.ArgumentParser("python -m tests.chaos.supervised", description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", type=int, default=20)
    parser.add_argument("--shares", type=int, default=0, metavar="N", help="machines, with etcd")
    parser.add_argument("--restarts", type=int, default=1000, help="for the supervisors")
    parser.add_argument("--endings", action="store_true", help="each fault strikes a run's end")
    parser.add_argument("--together", action="store_true", help='with recover = "together"')
    parser.add_argument("--pairs", action="store_true", help="with --shares: kill both holders")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    chance = random.Random(options.seed)
    text = _TOGETHER if options.together else _ACCEPTING if options.pairs else _TEXT
    if options.endings:
        for _ in range(options.faults):
            check(options, lambda job: end(job, chance, text), runs.STEPS)
        print(f"All {options.faults} runs ended in good order.")
    else:
        blow = strike_a_pair if options.pairs else strike
        last = check(options, lambda job: go_on(job, chance, options.faults, text, blow))
        print(f"The run went on through {options.faults} faults, to step {last}.")


if __name__ == "__main__":
    main()
