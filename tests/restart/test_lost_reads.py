"""A power cut takes the steps that were only in memory. What becomes of those that were read?"""

import shutil

import pytest

import gridlink
from gridlink.apps.archive import hooks
from tests.harness import PATIENCE, cli, gridlink_command, wait_until
from tests.support.mishaps import cut_power
from tests.support.restart.horizons import assert_refused, with_lost_reads
from tests.support.restart.replays import cut_the_power, put_other_values
from tests.support.stories import GRID, Pending, check, exchange, model, pair, put, read, values

CUTS = {"checkpoint_every": 20}


@pytest.fixture(params=[CUTS, {}], ids=["checkpoints", "none"])
def begun(request, story):
    """Gives the run, whose air has read up to t=40, and the first put that is on no disk."""
    run = story(pair(request.param, max_behind=20), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    exchange(ocean, air, 0, 10)
    if request.param:
        ocean.checkpoint(20)
    exchange(ocean, air, 20, 30, 40)
    return run, 20 if request.param else 0


def test_a_reader_of_a_lost_step_is_refused_in_every_life_even_after_the_replay(begun):
    run, lost = begun
    ocean = cut_the_power(run)
    assert_refused(air := run.link("air"), lost), assert_refused(air, lost)
    put(ocean, *range(lost, 50, 10))
    assert_refused(run.link("air"), lost)
    run.down()
    assert_refused(run.up().link("air"), lost)


def test_the_refusal_outlasts_a_failover_and_a_second_power_cut_that_takes_nothing(story):
    run = story(pair(CUTS, max_behind=20), brokers=4)
    exchange(run.link("ocean", broker="b1"), run.link("air", broker="b2"), 0, 10)
    run.kill_broker(far := run.holders("air")[1])
    wait_until(lambda: far not in run.holders("air"))
    ocean = cut_the_power(run.up())
    lost = ocean.next_time("out")
    assert lost <= 10
    put(ocean, 0, 10), ocean.checkpoint(20)
    cut_the_power(run)
    assert_refused(run.link("air"), lost)


@pytest.mark.parametrize("mishap", ["near's disk", "far's disk", "a read error"])
@pytest.mark.parametrize("moved", [False, True])
def test_either_holder_s_horizons_are_enough(story, mishap, moved):
    """Neither is the reader refused for a step that it has not read, nor is one forgotten."""
    text = pair(CUTS, max_behind=20) + model("ice", reads={"ocean": {"max_behind": 20}})
    run = story(text, brokers=4)
    ocean, air, ice = (
        run.link(n, broker=b) for n, b in (("ocean", "b1"), ("air", "b2"), ("ice", "b2"))
    )
    if moved:
        run.kill_broker("b2")
        wait_until(lambda: "b2" not in run.holders("air"))
    exchange(ocean, air, 0, 10), read(ice, 0, 10), ocean.checkpoint(20), exchange(ocean, air, 20)
    disk = run.folder.data_dir(run.holders("air")[mishap == "far's disk"])

    def damage():
        if mishap != "a read error":
            return shutil.rmtree(disk)
        for file in disk.rglob("b2.*.horizons"):
            file.unlink(), file.mkdir(), (file / "size").touch()

    put(cut_the_power(run, damage), 20)
    assert_refused(run.link("air"), 20)
    read(ice := run.link("ice"), *range(ice.next_time("ocean"), 30, 10))


@pytest.mark.parametrize(
    ("input", "last_whole", "first_lost"),
    [
        ({"lag": 20}, 50, 60),
        ({"reduce": "mean", "every": 30}, 30, 60),
        ({"reduce": "mean", "every": 20, "lag": 10}, 40, 60),
    ],
    ids=["lag", "mean", "lagged mean"],
)
def test_a_read_is_judged_by_its_last_put(story, input, last_whole, first_lost):
    reads = {"reads": {"ocean": input | {"max_behind": 20}}}
    text = model("ocean", puts=True, checkpoint_every=40) + model("air", **reads)
    run = story(text + model("ice", **reads), brokers=4)
    ocean = run.link("ocean", broker="b1")
    readers = {run.link("air", broker="b2"): first_lost, run.link("ice", broker="b3"): last_whole}
    put(ocean, 0, 10, 20, 30), ocean.checkpoint(40), put(ocean, 40, 50, 60)
    for link, last in readers.items():
        while (t := link.next_time("ocean")) <= last:
            link.get("ocean", t, timeout=PATIENCE)
    put(cut_the_power(run), 40, 50, 60)
    assert_refused(run.link("air"), 40)
    ice = run.link("ice")
    while (t := ice.next_time("ocean")) <= first_lost:
        assert ice.get("ocean", t, timeout=PATIENCE).repeated == (t <= last_whole)


def test_a_get_that_waited_for_its_put_has_lost_nothing(story):
    run = story(pair(CUTS), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    exchange(ocean, air, 0, 10), ocean.checkpoint(20)
    with pytest.raises(gridlink.Timeout):
        air.get("ocean", 20, timeout=0.2)
    put(cut_the_power(run), 20)
    read(air := run.link("air"), *range(air.next_time("ocean"), 20, 10))
    assert not air.get("ocean", 20).repeated


def test_a_reader_that_accepts_goes_on_and_may_then_fail_again(begun):
    run, lost = begun
    cut_power(run, [])
    ocean, air = with_lost_reads(run, "accept").up().link("ocean"), run.link("air")
    for t in range(lost, 60, 10):
        put_other_values(ocean, t)
    first = air.next_time("ocean")
    frames = [air.get("ocean", t, timeout=PATIENCE) for t in range(first, 60, 10)]
    assert first <= 40 and all(frame.repeated for frame in frames[:-1])
    check(frames[-2], 40.5)
    run.down()
    exchange(with_lost_reads(run, "fail").up().link("ocean"), air := run.link("air"), 60)
    cut_the_power(run)
    assert_refused(run.link("air"), 60)


def test_a_model_that_accepts_resumes_each_of_its_inputs_at_next_time(story):
    reads = {"slow": {"source": "ocean", "every": 150}, "ocean": {}, "also": {"source": "ocean"}}
    text = model("ocean", puts=True) + model("air", reads=reads, lost_reads="accept")
    run = story(text, brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    for t in range(0, 200, 10):
        put(ocean, t), [read(air, t, input=name) for name in reads if air.due(name, t)]
    ocean, air = cut_the_power(run), run.link("air", broker="b2")
    assert ocean.next_time("out") == 0
    replay = Pending(put, ocean, *range(0, 210, 10))
    first = {name: air.next_time(name) for name in reads}
    for t in range(0, 210, 10):
        for name in (name for name in reads if t >= first[name] and air.due(name, t)):
            read(air, t, input=name)
    replay.result()


def test_a_rewind_lifts_the_refusal_and_lets_the_lost_steps_change(begun):
    run, lost = begun
    cut_the_power(run).abort()
    rewound = cli("rewind", "--dir", run.dir)
    assert rewound.returncode == 0, rewound.stderr
    ocean, air = run.link("ocean", broker="b1"), run.link("air")
    for t in range(ocean.restart_time, 60, 10):
        put_other_values(ocean, t)
    for t in range(air.next_time("ocean"), 60, 10):
        check(air.get("ocean", t, timeout=PATIENCE), t + 0.5 * (t >= lost))


@pytest.mark.parametrize("begun", [CUTS], indirect=True)
def test_a_rewind_to_a_later_cut_does_not(begun):
    run, _ = begun
    put(ocean := cut_the_power(run), 20, 30), ocean.checkpoint(40), ocean.abort()
    assert cli("rewind", "--dir", run.dir).returncode == 0
    assert run.link("ocean").restart_time == 40
    assert_refused(run.link("air"), 20)


@pytest.mark.parametrize("input", [{}, {"reduce": "mean", "every": 20}], ids=["instant", "mean"])
@pytest.mark.parametrize("who", ["key", "archiver", "guest"])
def test_no_power_cut_takes_a_step_from_a_reader_that_prevents_it(story, who, input):
    ocean = {"checkpoint_every": 1000}
    air = {"lost_reads": "prevent"} if who == "key" else {}
    both = pair(ocean, air, max_behind=20, **input)
    run = story(model("ocean", puts=True, **ocean) if who == "guest" else both)
    ocean = run.link("ocean", broker="b1")
    if who == "guest":
        inputs = {"ocean": {"from": "ocean.out", **input}}
        air = gridlink.attach("air", inputs, grid=GRID, run=run.dir, lost_reads="prevent")
    elif who == "archiver":
        with hooks.as_archiver():
            air = run.link("air", broker="b2")
    else:
        air = run.link("air", broker="b2")
    put(ocean, 0, 10, 20)
    while (t := air.next_time("ocean")) <= 20:
        air.get("ocean", t, timeout=PATIENCE)
    cut_power(run, [ocean, air])
    ocean = run.up().link("ocean")
    assert ocean.next_time("out") == 30
    with pytest.raises(gridlink.ReplayMismatch):
        ocean.put("out", 0, {"x": values(0) + 0.5})
    if who != "guest":
        put(ocean := run.link("ocean"), 0, 10, 20, 30, 40)
        air = run.link("air")
        while (t := air.next_time("ocean")) <= 40:
            assert air.get("ocean", t, timeout=PATIENCE).repeated == (t <= 20)


def test_a_model_with_checkpoints_reads_the_replay_of_a_lost_step_with_a_mark(story):
    run = story(pair(CUTS, CUTS), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b2")
    exchange(ocean, air, 0, 10), ocean.checkpoint(20), air.checkpoint(20), exchange(ocean, air, 20)
    put_other_values(cut_the_power(run), 20)
    check(frame := run.link("air").get("ocean", 20, timeout=PATIENCE), 20.5)
    assert frame.repeated


def test_an_unknown_choice_is_refused_before_a_guest_attaches(story):
    run = story(model("ocean", puts=True))
    with pytest.raises(gridlink.ConfigError, match="prevent"):
        gridlink.attach(
            "air", {"o": {"from": "ocean.out"}}, grid=GRID, run=run.dir, lost_reads="no"
        )


def _read_and_lose(story, reads):
    """The air has checkpoints. The ice's close syncs its cursors, but not the ocean's puts."""
    cuts = {"checkpoint_every": 100}
    text = model("ocean", puts=True, **cuts) + model("air", reads=reads, **cuts)
    run = story(text + model("ice", puts=True), brokers=4)
    ocean, air, ice = (
        run.link(n, broker=b) for n, b in (("ocean", "b1"), ("air", "b2"), ("ice", "b2"))
    )
    put(ocean, 0, 10, 20, 30)
    while (t := air.next_time("ocean")) <= 30:
        air.get("ocean", t, timeout=PATIENCE)
    put(ice, 0), ice.close()
    ocean = cut_the_power(run)
    assert ocean.next_time("out") == 0
    return run, ocean


@pytest.mark.parametrize(
    ("input", "late"),
    [
        ({}, 30),
        ({"lag": 10}, 30),
        ({"reduce": "mean", "every": 20}, 40),
        ({"every": 5, "between": "linear"}, 20),
    ],
    ids=["instant", "lag", "mean", "between"],
)
def test_a_reader_with_checkpoints_cannot_begin_past_a_lost_step_that_it_read(story, input, late):
    run, ocean = _read_and_lose(story, {"ocean": input | {"max_behind": 20}})
    [put_other_values(ocean, t) for t in range(0, 50, 10)]
    for _ in range(2):  # Nor once a life has made only some of those reads again.
        air = run.link("air")
        first = air.couplings["ocean"].first
        with pytest.raises(gridlink.UsageError, match="Begin at link"):
            air.get("ocean", late, timeout=PATIENCE)
        assert air.next_time("ocean") == first
        assert air.get("ocean", first, timeout=PATIENCE).repeated


def test_a_checkpoint_past_the_lost_steps_frees_next_time(story):
    run, ocean = _read_and_lose(story, {"ocean": {"max_behind": 20}})
    exchange(ocean, air := run.link("air"), *range(0, 100, 10))
    air.checkpoint(100), exchange(ocean, air, 100, 110), air.close()
    assert run.link("air").next_time("ocean") == 120


def test_an_archiver_with_checkpoints_replaces_the_files_of_lost_steps(story):
    xarray, cuts = pytest.importorskip("xarray"), {"checkpoint_every": 100}
    text = "run.start = 2000-01-01\n" + pair(cuts, cuts, max_behind=20) + model("ice", puts=True)
    run = story(text, brokers=4)
    ocean, ice = run.link("ocean", broker="b1"), run.link("ice", broker="b2")
    command = gridlink_command(
        "archive", "--component", "air", "--out", out := run.path / "archive"
    )
    archiver = run.start(command, broker="b2")
    put(ocean, 0, 10, 20, 30)
    wait_until(lambda: len(list(out.glob("*.nc"))) == 4)
    put(ice, 0), ice.close(), archiver.kill()
    ocean = cut_the_power(run)
    archiver = run.start(command, broker="b2")
    [put_other_values(ocean, t) for t in range(0, 50, 10)]
    ocean.close()
    assert archiver.wait() == 0, archiver.output
    found = [xarray.load_dataset(file)["x"].min() for file in sorted(out.glob("*.nc"))]
    assert found == pytest.approx([t + 0.5 for t in range(0, 50, 10)])


def test_a_merge_goes_back_as_a_whole_if_one_part_has_lost_steps(story):
    cuts = {"checkpoint_every": 100}
    text = model("ocean", puts=True, **cuts) + model("ice", puts=True) + model("air", **cuts)
    text += '[components.air.inputs.both]\nmax_behind = 20\nmerge.ice = { from = "ice.out" }\n'
    run = story(text + 'merge.sea = { from = "ocean.out", rest = true }\n', brokers=4)
    ocean, air, ice = (
        run.link(n, broker=b) for n, b in (("ocean", "b1"), ("air", "b2"), ("ice", "b2"))
    )
    put(ocean, 0, 10, 20), put(ice, 0, 10, 20), read(air, 0, 10, 20, input="both"), ice.close()
    put(cut_the_power(run), 0, 10, 20)
    with pytest.raises(gridlink.UsageError, match="took ocean's puts from t=0"):
        (air := run.link("air")).get("both", 20, timeout=PATIENCE)
    assert air.next_time("both") == 0
    read(air, 0, 10, 20, input="both")
