"""Each rank's `--out` is on its own machine's disk."""

import numpy as np

from tests.harness import results, wait_until
from tests.support.archive import ocean
from tests.support.archive.archiver import (
    assert_daily_means,
    dataset,
    start_archiver,
    with_archiver,
)
from tests.support.archive.jobs import job
from tests.support.archive.ocean import DAY, PERIOD


def test_the_ranks_are_refused_though_one_folder_had_them_all_and_no_read_is_lost(start_run):
    run = start_run(with_archiver(2))
    results(job(run, 0, 1, "--out", out := run.path / "disk0"))
    run.up()
    ranks = [start_archiver(run, "--out", run.path / f"disk{r}", rank=r) for r in range(2)]
    with run.join("ocean", grid=ocean.grid()) as link:
        ocean.put_days(link, 1, 3)
    refused = wait_until(lambda: next((rank for rank in ranks if not rank.alive), None))
    assert refused.wait() == 1 and "one --out that they share" in refused.output, refused.output
    for rank in ranks:
        rank.kill()
    run.down()
    results(job(run, 3, 3, "--out", out))
    assert_daily_means(dataset(out), range(3))


def test_a_rank_that_waits_elsewhere_has_not_ended_as_it_did_here_in_the_last_job(start_run):
    """Each rank of the archiver reads one half of the ocean, and the north is late."""
    run = start_run(with_archiver(2).replace("ranks = 1", "ranks = 2"))
    out, halves = run.path / "disk0", np.arange(ocean.SEA.size).reshape(2, 3, 12)

    def join():
        return [run.join("ocean", r, grid=ocean.grid(), cells=halves[r]) for r in range(2)]

    def put(link, times):
        rows = slice(3 * link.rank, 3 * link.rank + 3)
        for t in times:
            link.put("surface", t, {name: v[..., rows, :] for name, v in ocean.fields(t).items()})

    def state(process):
        return next((rank.state for rank in run.status().ranks if rank.pid == process.pid), "")

    ranks = [start_archiver(run, "--out", out, rank=r) for r in range(2)]
    for link in join():
        with link:
            put(link, range(0, DAY + 1, PERIOD))
    results(ranks)
    run.down()
    run.up()
    here, there = (start_archiver(run, "--out", run.path / f"disk{r}", rank=r) for r in range(2))
    south, north = join()
    wait_until(lambda: state(here) == state(there) == "waiting")
    put(south, ocean.puts_of_days(1, 2))
    wait_until(lambda: not here.alive or any(out.glob(f".gridlink/*/drafts/*.{2 * DAY}.step")))
    assert here.alive, here.output
    put(north, ocean.puts_of_days(1, 2))
    refused = wait_until(lambda: next((rank for rank in (here, there) if not rank.alive), None))
    assert refused.wait() == 1 and "one --out that they share" in refused.output, refused.output
