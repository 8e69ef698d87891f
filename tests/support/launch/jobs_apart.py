"""A job on machines that share no folder."""

import gridlink
from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.harness import PATIENCE, gridlink_command, results, wait_until
from tests.support.launch.runs import HOSTS, free_seeds, token_file
from tests.support.stories import GRID, pair, values


def start(run, seeds, index, *options):
    return run.start(
        gridlink_command(
            *("broker", run.file, "--dir", run.path / f"disk{index}", "--name", f"m{index}"),
            *("--seeds", seeds, "--token-file", token_file(run), "--listen", HOSTS[index]),
            *("--machine", f"m{index}", *options),
        )
    )


class Job:
    def __init__(self, run, machines=4):
        self.run, self.seeds, self.folder = run, free_seeds(), RunFolder(run.path / "disk0")
        self.brokers = [start(run, self.seeds, index) for index in range(machines)]
        wait_until(lambda: (card := self.folder.card("m0")) and card.pid == self.brokers[0].pid)
        pids = {broker.pid for broker in self.brokers}
        wait_until(lambda: pids <= {b.pid for b in admin.status(self.folder, PATIENCE).brokers})

    def join(self, component, machine=0):
        return gridlink.join(component, grid=GRID, run=self.run.path / f"disk{machine}")

    def stop(self):
        admin.stop(self.folder)
        results(self.brokers)


def stopped(start_run, offset=0):
    job = Job(run := start_run(pair(), up=False))
    with job.join("ocean", 3) as ocean:
        ocean.put("out", 0, {"x": values(offset)})
    run.id = ocean.run_id
    job.stop()
    return run
