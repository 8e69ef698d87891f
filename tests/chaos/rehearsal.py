"""Rehearses the run on separate machines, in namespaces: `python -m tests.chaos.rehearsal DIR`.

Further options go to the judge. The status is 77 without the right to make namespaces and mounts.
"""

import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from gridlink.util.durable import write_whole
from gridlink.util.orphans import die_with
from tests.chaos import disks, network, record
from tests.chaos.network import address
from tests.harness import wait_until

MACHINES = range(5)


class Rehearsal:
    def __init__(self, path: Path, arguments):
        self._path, self._commands = path, {}
        write_whole(path / "token", secrets.token_hex(32).encode())
        self.network = network.Network([f"host{m}" for m in range(len(MACHINES) + 1)])
        self._disks = [disks.Disk(path / f"disk{m}") for m in MACHINES]
        words = "tests.chaos.judge", path / "judge", "--listen", address(len(MACHINES)), *arguments
        self.judge = self._start(len(MACHINES), *words)

    def start(self, machine, *more):
        words = [self._records(machine), self._path / f"disk{machine}/run", "--machine", machine]
        words += ["--judge", address(len(MACHINES)), "--listen", address(machine)]
        words += ["--seeds", ",".join(f"{address(seed)}:7700" for seed in range(3))]
        words += ["--token-file", self._path / "token", *more]
        self._commands[machine] = self._start(machine, "tests.chaos.apart", *words)
        return self._commands[machine]

    def signal(self, machine, number):
        with suppress(ProcessLookupError):
            os.killpg(self._commands[machine].pid, number)

    def cut_power(self, *machines):
        for machine in machines:
            self.signal(machine, signal.SIGSTOP)
        for machine in machines:
            self._disks[machine].lose_power()
            self.signal(machine, signal.SIGKILL)
        for machine in machines:
            wait_until(self._disks[machine].unmount)
            self._disks[machine].mount()

    def end_job(self, crashed):
        self.cut_power(crashed)
        for machine in MACHINES:
            self.signal(machine, signal.SIGKILL)
        for machine in MACHINES:
            wait_until(partial(self._has_ended, machine))

    def _has_ended(self, machine):
        self._commands[machine].poll()
        try:
            os.killpg(self._commands[machine].pid, 0)
        except ProcessLookupError:
            return True
        return False

    def replace(self, machine):
        self.cut_power(machine)
        self.start(machine, "--hand-in").wait()
        shutil.rmtree(self._records(machine))
        shutil.rmtree(self._path / f"disk{machine}/run")
        self.start(machine)

    def go_on(self, steps=40):
        def step():
            return record.read_progress(self._records(0), "ocean", 0).step

        goal = step() + steps
        wait_until(lambda: step() > goal or self.judge.poll() is not None)

    def _records(self, machine):
        return self._path / f"records{machine}"

    def _start(self, machine, *words):
        return subprocess.Popen(
            [*self.network.enter(machine), sys.executable, "-m", *map(str, words)],
            start_new_session=True,
            preexec_fn=partial(die_with, os.getpid()),
        )


def main(path, *arguments):
    os.environ["PATH"] += os.pathsep + os.pathsep.join(["/usr/sbin", "/sbin"])
    if not (network.leave_host_network() and disks.leave_host_mounts()):
        return 77
    path.mkdir(parents=True, exist_ok=True)
    run = Rehearsal(path, arguments)
    for machine in MACHINES:
        run.start(machine)
    run.go_on()
    run.replace(3)
    run.go_on()
    run.network.cut(paths := [(0, other) for other in MACHINES[1:]])
    run.signal(4, signal.SIGSTOP)
    time.sleep(3)
    run.signal(4, signal.SIGCONT)
    run.network.heal(paths)
    run.go_on()
    for crashed in (0, 3) if "--job" in arguments else ():
        run.end_job(crashed)
        for machine in MACHINES:
            run.start(machine)
        run.go_on()
    run.cut_power(*MACHINES)
    for machine in MACHINES:
        run.start(machine, "--power-cuts", 1)
    run.go_on()
    (path / "judge/enough").touch()
    return run.judge.wait()


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]).absolute(), *sys.argv[2:]))
