"""Small things that a user or an operator does in good faith."""

import shutil
import signal

import numpy as np

import gridlink
from tests.harness import cli, wait_until
from tests.support.stories import globe, model, pair, put, read


def test_down_keeps_every_put_after_the_locks_were_taken_for_stale(story):
    run = story(pair())
    put(run.link("ocean"), 0, 10)
    brokers = run.broker_processes()
    shutil.rmtree(run.dir / "locks")
    copy = shutil.copytree(run.dir, run.path / "copy")
    cli("down", "--dir", copy)
    assert run.up().broker_processes() == brokers
    assert cli("down", "--dir", run.dir).returncode == 0
    wait_until(lambda: not any(broker.is_running() for broker in brokers.values()))
    assert run.up().link("ocean").next_time("out") == 20
    read(run.link("air"), 0, 10)


def test_a_script_that_restores_sigpipe_outlives_its_far_holder(story):
    run, grid = story(model("ocean", puts=True), brokers=4), globe(400, 200)

    def ocean():
        signal.signal(signal.SIGPIPE, signal.SIG_DFL)
        with gridlink.join("ocean", 0, grid) as link:
            for t in range(0, 60, 10):
                link.put("out", t, {"x": np.zeros(grid.shape)})
                if t == 20:
                    signal.raise_signal(signal.SIGSTOP)

    rank = run.spawn(ocean, broker="b3")
    wait_until(lambda: any(r.outputs.get("out") == 30 for r in run.status().ranks))
    run.kill_broker(*set(run.holders("ocean")) - {"b3"})
    wait_until(lambda: rank.resume() or not rank.alive)
    assert rank.wait() == 0
