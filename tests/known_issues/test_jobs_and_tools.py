"""Open bugs of the supervisor."""

import os
import signal
from functools import partial

from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.cluster.seeds import etcd_or_skip
from tests.harness import PATIENCE, results, wait_until
from tests.known_issues.verdict import open_bug, promised
from tests.launch.runs import coupled, free_seeds, start_machine


@open_bug("copies2/07")
def test_a_machine_whose_broker_is_away_as_the_run_finishes_exits_with_0(start_run):
    etcd_or_skip()
    run, seeds = start_run(coupled(ranks=1).replace('"60s"', '"8s"'), up=False), free_seeds()
    (hold := run.path / "hold-ocean-6").touch()
    shares = ["0/4", "1/4", "3/4", "2/4"]  # The last has no ranks.
    *others, late = (start_machine(run, seeds, *each) for each in enumerate(shares))
    wait_until((run.path / "ocean.0.held").exists)
    status = partial(admin.status, RunFolder(run.path / "disk0"), PATIENCE)
    pid = wait_until(lambda: next((b.pid for b in status().brokers if b.name == "m3"), None))
    late.pause(), os.kill(pid, signal.SIGKILL), hold.unlink()
    results(others)
    late.resume()
    promised(late.wait() == 0, late.output)
