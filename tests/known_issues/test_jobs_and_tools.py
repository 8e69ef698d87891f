"""Open bugs of the supervisor and the archiver."""

import os
import signal
from functools import partial

from gridlink import Grid
from gridlink.client import admin
from gridlink.wire.folder import RunFolder
from tests.apps import ocean
from tests.apps import test_archive_histories as archived
from tests.apps.test_archive import start_archiver
from tests.bindings.forced import DAY
from tests.cluster.seeds import etcd_or_skip
from tests.harness import PATIENCE, results, wait_until
from tests.known_issues.verdict import open_bug, promised
from tests.launch.runs import coupled, free_seeds, start_machine


@open_bug("experiments/06")
def test_a_rank_that_had_read_on_leaves_no_gap_in_a_new_folder(start_run, tmp_path):
    run = start_run(archived.DAILY.format(ranks=2, archiver=archived.SEA))
    whole, halves = Grid.rectilinear(ocean.LON, ocean.LAT), archived.HALVES
    oceans = [run.join("ocean", rank, grid=whole, cells=h) for rank, h in enumerate(halves)]
    for link in oceans:
        archived.put_daily(link, range(4))
    for link in oceans:
        link.close()
    links = [run.join("archiver", r, grid=whole, cells=h.ravel()) for r, h in enumerate(halves)]
    for day in range(4):
        links[0].get("sea", day * DAY)
    for link in links:
        link.abort()
    for rank in [start_archiver(run, "--out", tmp_path / "new", rank=rank) for rank in (0, 1)]:
        rank.wait()
    promised((days := archived.means(tmp_path / "new")) == [0, 1, 2, 3], f"it has only {days}")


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
