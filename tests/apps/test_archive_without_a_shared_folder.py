"""Each rank's `--out` is on its own machine's disk."""

from tests.apps import ocean
from tests.apps.test_archive import assert_daily_means, dataset, start_archiver, with_archiver
from tests.apps.test_archive_jobs import job
from tests.harness import results, wait_until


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
