"""One of the separate machines of a chaos run: its broker, its ranks, and their records.

Give the same command again after each crash. It ends when its ranks have, or the judge gives up.
Faults of machines come from outside, but it kills and interrupts its own ranks.
"""

import argparse
import io
import os
import random
import signal
import socket
import subprocess
import sys
import tarfile
import time
from contextlib import suppress
from functools import partial
from http.client import HTTPConnection, HTTPException
from pathlib import Path

import msgspec
import psutil

from gridlink.launch.local import ONE_THREAD
from gridlink.util.orphans import die_with
from tests.chaos import fortran, interrupts, record
from tests.chaos.judge import PORT, Tiding
from tests.chaos.workload import Workload

_KILLS = 0.1
"""Of ranks, in a second, over all machines."""


def ask(judge, path, body=None, seconds=1):
    """None if the judge cannot be reached."""
    connection = HTTPConnection(judge, PORT, timeout=seconds)
    try:
        connection.request("GET" if body is None else "POST", path, body)
        return connection.getresponse().read()
    except (OSError, HTTPException):
        return None
    finally:
        connection.close()


def insist(*arguments):
    while (answer := ask(*arguments, seconds=60)) is None:
        time.sleep(0.5)
    return answer


class Machine:
    def __init__(self, options):
        self._options, self._records, self._index = options, options.records, options.machine
        self._name = f"b{self._index}"
        self._records.mkdir(parents=True, exist_ok=True)
        if not (self._records / "run.toml").exists():
            load = msgspec.json.decode(insist(options.judge, "/workload"), type=Workload)
            if any(load.components[name].fortran for name, _ in load.share(self._index)):
                fortran.build(self._records)
            load.save(self._records)
        self._load = Workload.load(self._records)
        self._ranks = self._load.share(self._index)
        self._log = self._records / f"{self._name}.{time.time():.3f}.log"

    def run(self):
        options, broker = self._options, self._start_broker()
        while not (options.dir / "run.json").exists() and broker.poll() is None:
            time.sleep(0.05)
        share = "--share", self._index, "--power-cuts", options.power_cuts
        ranks = self._start("tests.chaos.machine", self._records, options.dir, *share)
        while (end := self._tell_judge()) != -1 and (ranks.poll() is None or not end):
            if broker.poll() == -signal.SIGKILL:
                time.sleep(random.choice([0, 0.5, 2]))
                broker = self._start_broker()
            elif broker.poll() is not None:
                self._note(f"Traceback: the broker ended by itself, with status {broker.poll()}")
                break
            if not end:
                self._disturb(ranks)
            time.sleep(1)
        self.hand_in()
        insist(options.judge, "/finished", str(self._index).encode())
        while ask(options.judge, "/workload", seconds=10):  # Its broker still serves the others.
            time.sleep(1)

    def hand_in(self):
        with tarfile.open(fileobj=(packed := io.BytesIO()), mode="w") as files:
            for path in (*self._records.glob("*.life"), *self._records.glob("*.log")):
                files.add(path, path.name)
        insist(self._options.judge, "/records", packed.getvalue())

    def _start_broker(self):
        options = self._options
        self._note(f"{self._name} starts its broker")
        words = ["--dir", options.dir, "--name", self._name, "--machine", socket.gethostname()]
        words += ["--seeds", options.seeds, "--token-file", options.token_file]
        words += ["--listen", options.listen]
        broker = self._start("gridlink", "broker", self._records / "run.toml", *words)
        (self._records / "broker.pid").write_text(str(broker.pid))
        return broker

    def _tell_judge(self):
        """Returns the step at which the run ends, once that is known."""
        steps = (record.read_progress(self._records, *rank).step for rank in self._ranks)
        disk = 0
        for path in self._options.dir.glob("data/*/*.shard"):
            with suppress(FileNotFoundError):
                disk += path.stat().st_size
        tiding = Tiding(self._index, max(steps, default=-1), disk)
        if end := ask(self._options.judge, "/tiding", msgspec.json.encode(tiding)):
            (self._records / "end").write_bytes(end)
        return record.read_end(self._records)

    def _disturb(self, supervisor):
        switch = interrupts.switch(self._records)
        switch.touch() if random.random() < 0.15 else switch.unlink(missing_ok=True)
        if self._ranks and random.random() < _KILLS / self._load.machines:
            with suppress(psutil.NoSuchProcess, IndexError):
                random.choice(supervisor.children()).kill()

    def _note(self, text):
        with self._log.open("a") as log:
            print(record.clock(time.time()), text, file=log)

    def _start(self, *words):
        own = {"GRIDLINK_BROKER": self._name} | self._load.environment
        with self._log.open("ab") as log:
            return psutil.Popen(
                [sys.executable, "-m", *map(str, words)],
                env=os.environ | ONE_THREAD | own,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                preexec_fn=partial(die_with, os.getpid()),
            )


def main():
    parser = argparse.ArgumentParser("python -m tests.chaos.apart", description=__doc__)
    add = parser.add_argument
    add("records", type=Path, help="a folder that no fault harms")
    add("dir", type=Path, help="the run's folder, which faults may harm")
    add("--machine", type=int, required=True, help="counting from 0")
    add("--judge", required=True, metavar="HOST")
    for name in ("--seeds", "--token-file", "--listen"):
        add(name, required=True, help="as for gridlink broker")
    add("--power-cuts", type=int, default=0, help="of all machines at once, so far")
    add("--hand-in", action="store_true", help="only send the records, before it is destroyed")
    options = parser.parse_args()
    machine = Machine(options)
    machine.hand_in() if options.hand_in else machine.run()


if __name__ == "__main__":
    main()
