"""A job of several machines, and the voters of its etcd."""

import psutil

from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, results, wait_until
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.runs import EVERY_STEP, STEPS, coupled, free_seeds, reads, start_machine


class Job:
    """Eight machines, of which m1, m3, m5 and m7 have ranks. It is held just past a checkpoint."""

    def __init__(self, start_run, options=lambda index: ()):
        etcd_or_skip()
        self.run, self._options = start_run(coupled(checkpoints=True), up=False), options
        (self.run.path / "hold-ocean-6").touch()
        self.start()
        wait_until(lambda: len([*self.run.path.glob("*.held")]) == 2)

    def start(self):
        self.seeds, self.machines = free_seeds(), {}
        for index in range(8):
            self.add(index, f"{index}/8")

    def add(self, index, share):
        options = self._options(index)
        self.machines[index] = start_machine(self.run, self.seeds, index, share, *options)

    def folder(self, index):
        return self.run.path / f"disk{index}"

    def voters(self):
        return voters(self.folder(5))

    def lose(self, *indices):
        roots = [psutil.Process(self.machines.pop(index).pid) for index in indices]
        family = [each for root in roots for each in (root, *root.children(True))]
        for process in family:
            process.suspend()
        for process in reversed(family):
            process.kill()

    def stop(self):
        self.voters()
        admin.stop(RunFolder(self.folder(5)))
        (self.run.path / "hold-ocean-6").unlink()
        for machine in self.machines.values():
            machine.wait()

    def finish(self):
        (self.run.path / "hold-ocean-6").unlink(missing_ok=True)
        results(self.machines.values())
        for component in "ocean", "atmosphere":
            for made in (reads(self.run, component, rank) for rank in range(2)):
                assert sorted({*made}) == EVERY_STEP and made.count(0) == 1
                assert made[-8:] == [*range(4, STEPS)]


def voters(folder, without=()):
    """By machine, once there are three."""

    def three():
        brokers = admin.status(RunFolder(folder), PATIENCE).brokers
        found = {broker.machine for broker in brokers if broker.votes}
        return len(found - {*without}) == 3 and found

    return wait_until(three)
