"""Steps that were only in memory are gone after a power cut, but their digests are not."""

import shutil

import pytest

import gridlink
from tests.harness import cli, wait_until
from tests.support.restart.replays import cut_the_power, put_other_values
from tests.support.stories import Pending, exchange, model, pair, put, read, values


@pytest.fixture(params=[{"checkpoint_every": 20}, {}], ids=["checkpoints", "none"])
def begun(request, story):
    run = story(pair(request.param, max_behind=20), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    exchange(ocean, air, 0, 10)
    if request.param:
        ocean.checkpoint(20)
    exchange(ocean, air, 20, 30, 40)
    return run, ocean


def test_a_lost_step_that_is_put_with_other_values_raises(begun):
    ocean = cut_the_power(begun[0], 40)
    assert ocean.next_time("out") <= 20
    put(ocean, *range(ocean.restart_time, 40, 10))
    for _ in range(2):
        with pytest.raises(gridlink.ReplayMismatch, match="before a power cut"):
            put_other_values(ocean, 40)
        ocean = begun[0].link("ocean", broker="b1")
    assert ocean.next_time("out") == 40
    put(ocean, 40)
    put_other_values(ocean, 50)


@pytest.mark.parametrize("wait", [True, False])
def test_a_replay_that_differs_after_a_power_cut_is_not_served(story, wait):
    run = story(pair(max_behind=20), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    exchange(ocean, air, 0)
    ocean.abort(), air.abort()
    ocean, air = cut_the_power(run, 0), run.link("air", broker="b2")
    with pytest.raises(gridlink.ReplayMismatch):
        ocean.put("out", 0, {"x": values(0) + 0.5}, wait=wait).wait()
    with pytest.raises(gridlink.Timeout):
        air.get("ocean", 0, timeout=2)
    exchange(ocean, air, 0)


@pytest.mark.parametrize("mishap", ["near's disk", "far's disk", "an earlier move", "a read error"])
def test_either_holder_s_digests_are_enough(begun, mishap):
    run, ocean = begun
    disk = run.folder.data_dir(run.holders("ocean")[mishap == "far's disk"])

    def damage():
        if mishap == "a read error":
            for file in disk.glob("b1.*.digests"):
                file.unlink(), file.mkdir(), (file / "size").touch()
        elif mishap != "an earlier move":
            shutil.rmtree(disk)

    if mishap == "an earlier move":
        run.kill_broker("b1")
        wait_until(lambda: "b1" not in run.holders("ocean"))
    put(ocean, 50)
    ocean = cut_the_power(run, 50, damage)
    put(ocean, *range(ocean.restart_time, 50, 10))
    with pytest.raises(gridlink.ReplayMismatch, match="before a power cut"):
        put_other_values(ocean, 50)


@pytest.mark.parametrize("emptied", [0, 1], ids=["near", "far"])
def test_so_they_are_if_the_shard_had_left_its_ranks_broker(begun, emptied):
    run, ocean = begun
    run.kill_broker("b1")
    wait_until(lambda: "b1" not in run.holders("ocean"))
    put(ocean, 50)
    disk = run.folder.data_dir(run.holders("ocean")[emptied])
    ocean = cut_the_power(run, 50, lambda: shutil.rmtree(disk))
    put(ocean, *range(ocean.restart_time, 50, 10))
    with pytest.raises(gridlink.ReplayMismatch, match="before a power cut"):
        put_other_values(ocean, 50)


def test_a_model_resumes_each_of_its_inputs_at_next_time(story):
    reads = {"slow": {"source": "ocean", "every": 150}, "ocean": {}, "also": {"source": "ocean"}}
    run = story(model("ocean", puts=True) + model("air", reads=reads), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    for t in range(0, 200, 10):
        put(ocean, t), [read(air, t, input=name) for name in reads if air.due(name, t)]
    ocean, air = cut_the_power(run, 190), run.link("air", broker="b2")
    assert ocean.next_time("out") == 0
    replay = Pending(put, ocean, *range(0, 210, 10))
    first = {name: air.next_time(name) for name in reads}
    for t in range(0, 210, 10):
        for name in (name for name in reads if t >= first[name] and air.due(name, t)):
            read(air, t, input=name)
    replay.result()


def test_an_exact_replay_goes_on_quietly(begun):
    run, _ = begun
    ocean, air = cut_the_power(run, 40), run.link("air")
    put(ocean, *range(ocean.restart_time, 70, 10))
    read(air, *range(air.next_time("ocean"), 70, 10))


def test_the_digests_outlast_a_failover_and_a_second_power_cut(begun):
    run, ocean = begun
    run.kill_broker(far := run.holders("ocean")[1])
    wait_until(lambda: far not in run.holders("ocean"))
    run.up()
    cut_the_power(run, 40)
    ocean = cut_the_power(run, 40)
    put(ocean, *range(ocean.restart_time, 30, 10))
    with pytest.raises(gridlink.ReplayMismatch):
        put_other_values(ocean, 30)


def test_after_a_second_power_cut_the_first_version_still_stands(begun):
    run, _ = begun
    for _ in range(2):
        put(ocean := cut_the_power(run, 40), *range(ocean.restart_time, 40, 10))
        with pytest.raises(gridlink.ReplayMismatch):
            put_other_values(ocean, 40)
        with pytest.raises(gridlink.UsageError, match="the next is at t=40"):
            put(ocean, 50)
    put(ocean, 40, 50)


def test_a_rewind_lets_the_lost_steps_change(begun):
    run, _ = begun
    cut_the_power(run, 40).abort()
    rewound = cli("rewind", "--dir", run.dir)
    assert rewound.returncode == 0, rewound.stderr
    ocean = run.link("ocean", broker="b1")
    for t in range(ocean.restart_time, 60, 10):
        put_other_values(ocean, t)
    assert ocean.next_time("out") == 60
