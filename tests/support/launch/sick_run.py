"""A run on network namespaces, one of whose machines falls sick: `python -m` it, with a folder.

It prints, as JSON, when the machine was named and left, and what the steps and commands showed.
"""

import argparse
import itertools
import json
import sys
import threading
import time
from contextlib import contextmanager, suppress
from pathlib import Path

import numpy as np
import psutil

import gridlink
from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.chaos.network import Network, address, leave_host_network
from tests.harness import Run, cli, gridlink_command, wait_until
from tests.support.launch.runs import token_file

NO_NAMESPACES = 77
MACHINES, RANKS = 6, 4
MBIT = 800
_RUN_FILE = f"""
[timeouts]
lost = "1h"
stalled = "2h"
[components.ocean]
ranks = {MACHINES // 2 * RANKS}
command = "python -c 'from tests.support.launch.sick_run import model; model()'"
checkpoint_every = 12
outputs.state = {{ every = 1, fields = ["a", "b", "c", "d"] }}
inputs.partner = {{ from = "air.state", lag = 1 }}
[components.air]
ranks = {MACHINES // 2 * RANKS}
command = "python -c 'from tests.support.launch.sick_run import model; model()'"
checkpoint_every = 12
outputs.state = {{ every = 1, fields = ["a"] }}
inputs.partner = "ocean.state"
"""


def model():
    """An ocean machine puts 6 MB a step, and an air machine next to nothing."""
    import os

    component, rank = os.environ["GRIDLINK_COMPONENT"], int(os.environ["GRIDLINK_RANK"])
    columns, rows = (1080, 540) if component == "ocean" else (72, 36)
    grid = gridlink.Grid.rectilinear(
        np.linspace(0, 360, columns + 1), np.linspace(-90, 90, rows + 1)
    )
    cells = np.array_split(np.arange(grid.size), MACHINES // 2 * RANKS)[rank]
    noise = np.random.default_rng(rank).random(len(cells)) / 100
    with gridlink.join(component, grid=grid, cells=cells) as link:
        for t in range(link.restart_time, 10**6):
            if t and t % link.spec.checkpoint_every == 0:
                link.checkpoint(t)
            began = time.monotonic()
            link.put("state", t, dict.fromkeys(link.spec.outputs["state"].fields, t + noise))
            put = time.monotonic() - began
            if link.due("partner", t):
                found = link.get("partner", t)["a"]
                assert np.allclose(found, t - (component == "ocean"), atol=0.011)
            with open(f"{component}.{rank}.steps", "a") as steps:
                print(time.monotonic(), put, t, os.getpid(), file=steps)
            time.sleep(0.2)


class Machines:
    def __init__(self, path, spares=0, checkpoint_every=12):
        self.run = run = Run(path, _RUN_FILE.replace("every = 12", f"every = {checkpoint_every}"))
        self.network = Network([f"m{machine}" for machine in range(MACHINES + spares)])
        seeds = ",".join(f"{address(seed)}:7700" for seed in (0, 1, 2))
        self.processes = []
        for machine in range(MACHINES + spares):
            self.limit(machine, MBIT)
            share = f"{machine}/{MACHINES}" if machine < MACHINES else "spare"
            command = gridlink_command(
                *("broker", run.file, "--dir", path / f"m{machine}", "--seeds", seeds),
                *("--token-file", token_file(run), "--listen", "0.0.0.0", "--share", share),
            )
            self.processes.append(run.start([*self.network.enter(machine), *command]))
        self.folder = RunFolder(path / "m0")
        wait_until(lambda: len(self.steps("air", 0)) > 8)

    def limit(self, machine, mbit):
        self.network.limit(machine, mbit)

    def steps(self, component, rank):
        """When each ended, how long its put took, its time, and its process."""
        path = self.run.path / f"{component}.{rank}.steps"
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        return [tuple(map(float, line.split())) for line in lines]

    def far_holder(self):
        """That of the first ocean machine."""
        return int(admin.browse(self.folder, 10).placements["m0"].complete[1].name[1:])

    def epochs(self):
        return sum(each.epoch for each in admin.browse(self.folder, 10).placements.values())

    def slow(self):
        return {b.name: b.was_slow for b in admin.status(self.folder).brokers if b.was_slow}

    @contextmanager
    def starved(self, machine):
        """Its broker gets a twentieth of the time."""
        broker = psutil.Process(RunFolder(self.run.path / f"m{machine}").card(f"m{machine}").pid)
        over = threading.Event()

        def starve():
            while not over.wait(0.01):
                broker.suspend()
                time.sleep(0.19)
                broker.resume()

        (thread := threading.Thread(target=starve)).start()
        try:
            yield
        finally:
            over.set()
            thread.join()

    def destroy(self, victim):
        others = range(len(self.processes))
        self.network.cut([(victim, k) for k in others] + [(k, victim) for k in others])
        supervisor = psutil.Process(self.processes[victim].pid)
        for process in [supervisor, *supervisor.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                process.kill()


def one_is_slow(machines, far):
    began = time.monotonic()
    wait_until(lambda: machines.far_holder() != far, 30)
    left = time.monotonic() - began
    time.sleep(4)
    return {
        "far": f"m{far}",
        "left": left,
        "puts": [round(put, 3) for _, put, *_ in machines.steps("ocean", 0)[4:]],
        "slow": machines.slow(),
        "status": cli("status", "--dir", machines.folder.path).stdout,
        "report": cli("report", "--dir", machines.folder.path).stdout,
    }


def network(machines):
    machines.limit(far := machines.far_holder(), MBIT / 20)
    return one_is_slow(machines, far)


def backlog(machines):
    """A far holder turns slow, while 60 steps of each shard are kept for a checkpoint."""
    wait_until(lambda: len(machines.steps("ocean", 0)) > 60)
    far, before = machines.far_holder(), len(machines.steps("ocean", 0))
    machines.limit(far, MBIT / 20)
    wait_until(lambda: machines.far_holder() != far, 60)
    after = len(machines.steps("ocean", 0))
    wait_until(lambda: len(machines.steps("ocean", 0)) > after + 2)
    wait_until(lambda: not admin.browse(machines.folder, 10).placements["m0"].partial)
    return {"puts": [round(put, 2) for _, put, *_ in machines.steps("ocean", 0)[before:]]}


def processor(machines):
    with machines.starved(far := machines.far_holder()):
        return one_is_slow(machines, far)


def everyone(machines):
    epochs, steps = machines.epochs(), len(machines.steps("ocean", 0))
    for machine in range(MACHINES):
        machines.limit(machine, MBIT / 20)
    wait_until(lambda: len(machines.steps("ocean", 0)) > steps + 8)
    puts = [round(put, 3) for _, put, *_ in machines.steps("ocean", 0)[steps:]]
    return {"moves": machines.epochs() - epochs, "slow": machines.slow(), "puts": puts}


def blinks(machines):
    """During a long step, the links between holders lose all for 0.3 s in every 1.3."""
    placements = admin.browse(machines.folder, 10).placements.values()
    pairs = {tuple(int(holder.name[1:]) for holder in each.holders) for each in placements}
    paths = [*pairs, *(pair[::-1] for pair in pairs)]
    names = itertools.product(("ocean", "air"), range(MACHINES // 2 * RANKS))
    ranks = [psutil.Process(int(machines.steps(*name)[-1][3])) for name in names]
    for rank in ranks:
        rank.suspend()
    for _ in range(9):
        machines.network.cut(paths)
        time.sleep(0.3)
        machines.network.heal(paths)
        time.sleep(1)
    steps = len(machines.steps("air", 0))
    for rank in ranks:
        rank.resume()
    wait_until(lambda: len(machines.steps("air", 0)) > steps + 4)
    logs = [log.read_text() for log in machines.run.path.glob("m*/logs/m?.log")]
    return {"logs": len(logs), "broken": sum(log.count("cannot go on") for log in logs)}


def destroyed(machines):
    """The last machine, which runs air ranks. The time is that of their first new steps."""
    ranks = range(MACHINES // 2 * RANKS)
    old = {step[3] for rank in ranks for step in machines.steps("air", rank)}
    machines.destroy(MACHINES - 1)
    began = time.monotonic()
    wait_until(lambda: "Taking over" in machines.processes[-1].output)
    acted = time.monotonic() - began
    wait_until(lambda: all(machines.steps("air", rank)[-1][3] not in old for rank in ranks))
    stepping = time.monotonic() - began
    puts = [put for rank in ranks for _, put, *_ in machines.steps("ocean", rank)[4:]]
    return {"acted": acted, "stepping": stepping, "longest_put": max(puts)}


def main():
    known = network, backlog, processor, everyone, blinks, destroyed
    stories = {story.__name__: story for story in known}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("story", choices=stories)
    parser.add_argument("folder", type=Path)
    options = parser.parse_args()
    if not leave_host_network():
        sys.exit(NO_NAMESPACES)
    try:
        spares, every = options.story == "destroyed", 200 if options.story == "backlog" else 12
        machines = Machines(options.folder.absolute(), spares, every)
        print(json.dumps(stories[options.story](machines)))
    finally:
        for process in psutil.Process().children(recursive=True):
            with suppress(psutil.NoSuchProcess):
                process.kill()


if __name__ == "__main__":
    main()
