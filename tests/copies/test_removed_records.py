"""`cluster.sqlite` is removed under a live run."""

from tests.harness import cli
from tests.support.stories import pair, put


def test_down_stops_the_brokers_and_says_that_the_run_cannot_resume(story):
    run = story(pair())
    put(run.link("ocean"), 0, 10)
    run.folder.store_file.unlink()
    stopped = cli("down", "--dir", run.dir)
    assert stopped.returncode == 1 and "cluster.sqlite is gone" in stopped.stderr
    assert not run.broker_processes()
