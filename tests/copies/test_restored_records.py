"""A backup is copied back over a run that has gone on since, so the later shard files remain."""

import shutil
import subprocess

from tests.harness import cli, gridlink_command, wait_until
from tests.support.stories import check, pair, put, table, values


def job(run, end, drift):
    ocean, air = run.link("ocean"), run.link("air")
    for t in range(ocean.restart_time, end, 10):
        if t % 40 == 0:
            ocean.checkpoint(t), air.checkpoint(t)
        ocean.put("out", t, {"x": values(t + drift)})
        if air.due("ocean", t):
            air.get("ocean", t)
    ocean.checkpoint(end), air.checkpoint(end), ocean.close(), air.close()
    run.down()


def test_old_records_never_serve_the_steps_of_a_later_history(story):
    run = story(pair({"checkpoint_every": 40}, {"checkpoint_every": 40}, lag=10))
    job(run, 80, 0)
    subprocess.run(["cp", "-a", run.dir, backup := run.path / "backup"], check=True)
    assert cli("rewind", "--dir", run.dir, "--to", 40).returncode == 0
    job(run.up(), 80, 1000)
    subprocess.run(["cp", "-a", f"{backup}/.", run.dir], check=True)
    for command in (("rewind",), ("branch", run.path / "branch"), ("up", run.file)):
        refused = cli(*command, "--dir", run.dir)
        assert refused.returncode == 1 and "records are older than" in refused.stderr
    shutil.rmtree(run.dir)
    backup.rename(run.dir)
    ocean, air = run.up().link("ocean"), run.link("air")
    assert ocean.restart_time == air.restart_time == 80
    check(air.get("ocean", 80), 70)


def test_nor_do_they_once_a_shard_has_waited_for_its_holders(story):
    run = story(table("timeouts", lost=2) + pair({"checkpoint_every": 40}))

    def short_job(t):
        with run.link("ocean", broker="b0") as ocean:
            put(ocean, t)
            holders = run.holders("ocean")
        run.down()
        return holders

    (other,) = {"b0", "b1", "b2"} - set(short_job(0))
    records = run.folder.store_file.read_bytes()
    run.up(), short_job(10)
    run.folder.store_file.write_bytes(records)
    run.start(gridlink_command("broker", run.file, "--dir", run.dir, "--name", other))
    wait_until(lambda: "shard b0 waits" in run.folder.log_file(other).read_text())
    refused = cli("up", run.file, "--dir", run.dir)
    assert refused.returncode == 1 and "records are older than" in refused.stderr
