"""After a restart, no read mixes two lives of a model that does not restart to the same bits.

In each story the ocean's southern rank has put a step that its northern rank has not, when both
crash. The northern rank comes back first.
"""

import numpy as np
import pytest

import gridlink
from gridlink.client import admin
from gridlink.wire import messages as m
from tests.harness import PATIENCE, gridlink_command, wait_until
from tests.support.edits.editing import edit
from tests.support.mishaps import cut_power
from tests.support.restart.vouching import HALVES, OCEAN, crash_apart, ocean
from tests.support.stories import (
    INDEX,
    NORTH,
    SOUTH,
    Pending,
    blames,
    check,
    model,
    pair,
    put,
    read,
    table,
    values,
)
from tests.support.verdict import open_bug, outcome, promised


def put_other_values(link, t, **options):
    return link.put("out", t, {"x": values(t, HALVES[link.rank]) + 1}, **options)


def awaits_vouching(run, get):
    """The get waits, and status names the southern rank."""

    def is_named():
        assert not get.done(), f"it ended with {get.exception() or get.result()['x']!r}"
        causes = run.status().causes
        return any((c.component, c.rank) == ("ocean", 0) and "vouch" in c.text for c in causes)

    wait_until(is_named)
    return get


@pytest.mark.parametrize("durability", ["memory", "disk"])
@pytest.mark.parametrize("delivery", ["bundled", "direct"])
def test_a_replay_that_differs_raises_before_its_step_is_read(story, delivery, durability):
    """The reader has had the old southern piece since before the crash."""
    text = table("storage", durability=durability) + pair(OCEAN, delivery=delivery)
    run = story(text, brokers=4)
    air, south, north = run.link("air", broker="b2"), ocean(run, 0), ocean(run, 1)
    for t in 0, 10, 20:
        put(south, t, cells=SOUTH), put(north, t, cells=NORTH), read(air, t)
    put(south, 30, cells=SOUTH), south.abort(), north.abort()
    get = Pending(air.get, "ocean", 30, timeout=PATIENCE)
    north = ocean(run, 1)
    put(north, 0, 10, 20, cells=NORTH), put_other_values(north, 30)
    awaits_vouching(run, get)
    put(south := ocean(run, 0), 0, 10, 20, cells=SOUTH)
    with pytest.raises(gridlink.ReplayMismatch):
        put_other_values(south, 30)
    south.close()
    awaits_vouching(run, get.still_waits())
    air.abort()


@pytest.mark.parametrize("delivery", ["bundled", "direct"])
def test_an_exact_replay_lets_the_step_be_read(story, delivery):
    run = story(pair(OCEAN, delivery=delivery), brokers=4)
    air = run.link("air", broker="b2")
    crash_apart(run)
    put(north := ocean(run, 1), 0, 10, cells=NORTH)
    read(air, 0)  # A step that was whole needs no rank.
    get = awaits_vouching(run, Pending(read, air, 10))
    put(south := ocean(run, 0), 0, cells=SOUTH)
    awaits_vouching(run, get)
    put(south, 10, cells=SOUTH), get.result()
    for t in 20, 30, 40:
        put(south, t, cells=SOUTH), put(north, t, cells=NORTH), read(air, t)


def test_no_packet_carries_a_withheld_put(story):
    """The reader dials the new life for an older step, and so has a lane before the new put."""
    run = story(pair(OCEAN, delivery="direct", max_behind=9), brokers=4)
    air = run.link("air", broker="b2")
    crash_apart(run, (0, 10), 20)
    north = ocean(run, 1)
    read(air, 0)
    wait_until(lambda: north.restart_time == 0 and north._outputs["out"]._sender.routes)
    put(north, 10, cells=NORTH), read(air, 10), put_other_values(north, 20)
    awaits_vouching(run, Pending(air.get, "ocean", 20))
    routes = air._inputs["ocean"].source._routes
    assert routes[1].next == 30 and not routes[1].packets
    air.abort()


@pytest.mark.parametrize("ending", ["down", "power cut"])
def test_the_next_job_mixes_none_either(story, ending):
    run = story(table("storage", durability="disk") + pair(OCEAN), brokers=4)
    air = run.link("air", broker="b2")
    crash_apart(run), read(air, 0), air.close()
    for _ in range(2):  # The second time, both ranks have the step, from different lives.
        run.down() if ending == "down" else cut_power(run, [])
        air, north = run.up().link("air", broker="b2"), ocean(run, 1)
        put(north, 0, cells=NORTH), put_other_values(north, 10)
        awaits_vouching(run, Pending(air.get, "ocean", 10))
        air.abort(), north.abort()


def test_a_mean_waits_for_its_last_put_and_a_lag_changes_nothing(story):
    run = story(pair(OCEAN, every=20, reduce="mean", lag=10), brokers=4)
    air = run.link("air", broker="b2")
    crash_apart(run, (0, 10, 20), 30)
    put(north := ocean(run, 1), 0, 10, 20, 30, cells=NORTH)
    check(air.get("ocean", 20, timeout=PATIENCE), 5)
    put(south := ocean(run, 0), 0, 10, 20, cells=SOUTH)
    get = awaits_vouching(run, Pending(air.get, "ocean", 40))
    put(south, 30, cells=SOUTH), check(get.result(), 25)
    north.close()


def test_readers_of_one_rank_each_get_no_two_lives_of_a_step(story):
    run = story(pair(OCEAN, {"ranks": 2}), brokers=4)
    air = [run.link("air", rank, "b2", cells=HALVES[rank]) for rank in (0, 1)]
    crash_apart(run), read(air[0], 0, 10, cells=SOUTH), read(air[1], 0, cells=NORTH)
    put(north := ocean(run, 1), 0, cells=NORTH), put_other_values(north, 10)
    awaits_vouching(run, Pending(air[1].get, "ocean", 10))
    air[1].abort()


def test_a_single_look_shows_the_last_step_of_one_life(story):
    run = story(pair(OCEAN), brokers=4)
    run.link("air", broker="b2"), crash_apart(run)
    put(north := ocean(run, 1), 0, cells=NORTH), put_other_values(north, 10)
    found = gridlink.RunHandle(run.dir).latest("ocean.out", timeout=PATIENCE)
    np.testing.assert_array_equal(found["x"].values.reshape(INDEX.shape), values(0))


TWO_WAY = model("air", puts=True, reads={"ocean": {}})


def two_way(story, **settings):
    """The air puts only once it has read, and the ocean then reads that."""
    ocean_text = model("ocean", puts=True, reads={"air": {}}, **{"ranks": 2} | settings)
    run = story(ocean_text + TWO_WAY, brokers=4)
    air = run.link("air", broker="b2")
    crash_apart(run, (), 0)
    put(ocean(run, 1), 0, cells=NORTH)
    return run, ocean(run, 0), Pending(lambda: (read(air, 0), put(air, 0)))


def test_without_checkpoints_a_get_vouches(story):
    run, south, air = two_way(story)
    awaits_vouching(run, air)
    read(south, 0, input="air", cells=SOUTH), air.result()


def test_a_model_that_goes_on_at_next_time_vouches_by_its_get(story):
    run, south, air = two_way(story, checkpoint_every=100)
    assert south.next_time("out") == 10
    awaits_vouching(run, air)
    read(south, 0, input="air", cells=SOUTH), air.result()


def test_a_model_that_never_vouches_is_told_how_to(story):
    _, south, _ = two_way(story, checkpoint_every=100)
    with pytest.raises(gridlink.Deadlock, match=r"vouched.*next_time\(output\)"):
        south.get("air", 0)


@pytest.mark.parametrize("settings", [{}, {"checkpoint_every": 100}], ids=["none", "checkpoints"])
def test_a_get_that_cannot_end_raises_the_mismatch_of_a_put_that_did_not_wait(story, settings):
    _, south, air = two_way(story, **settings)
    put_other_values(south, 0, wait=False)
    with pytest.raises(gridlink.ReplayMismatch):
        south.get("air", 0)
    with pytest.raises(gridlink.Deadlock):
        air.result()


@pytest.mark.parametrize("settings", [{}, {"checkpoint_every": 100}], ids=["none", "checkpoints"])
def test_a_get_vouches_once_a_replay_that_did_not_wait_is_accepted(story, settings):
    _, south, air = two_way(story, **settings)
    south.put("out", 0, {"x": values(0, SOUTH)}, wait=False)
    read(south, 0, input="air", cells=SOUTH), air.result()


def crash_after_gets(story, settings=OCEAN, **use):
    """In each step the ocean gets and then puts. Only its southern rank has put step 20."""
    run = story(model("ocean", puts=True, reads={"air": use}, **settings) + TWO_WAY, brokers=4)
    air, south, north = run.link("air", broker="b2"), ocean(run, 0), ocean(run, 1)
    for t in 0, 10, 20:
        put(air, t)
        for link in south, north:
            for time in range(link.next_time("air"), t + 1, use.get("every", 10)):
                link.get("air", time)
        put(south, t, cells=SOUTH)
        if t < 20:
            put(north, t, cells=NORTH), read(air, t)
    south.abort(), north.abort()
    return run, air


@pytest.mark.parametrize("use", [{}, {"every": 5, "between": "hold"}], ids=["plain", "between"])
def test_a_model_may_ask_next_time_and_then_replay_from_its_checkpoint(story, use):
    run, air = crash_after_gets(story, **use)
    south, north = ocean(run, 0), ocean(run, 1)
    assert south.next_time("out") == 30
    south.get("air", 0), put(south, 0, cells=SOUTH)
    put(north, 0, 10, cells=NORTH), put_other_values(north, 20)
    awaits_vouching(run, Pending(air.get, "ocean", 20))
    air.abort()


def test_repeated_gets_vouch_for_the_puts_that_a_model_leaves_out(story):
    run, air = crash_after_gets(story)
    south, north = ocean(run, 0), ocean(run, 1)
    south.next_time("out"), put(north, 0, 10, 20, cells=NORTH)
    read(south, 0, 10, 20, input="air", cells=SOUTH), read(air, 20)


def test_without_checkpoints_a_repeated_get_leaves_its_step_to_be_replayed(story):
    run, air = crash_after_gets(story, {"ranks": 2})
    south, north = ocean(run, 0), ocean(run, 1)
    south.get("air", 20), north.get("air", 20), put_other_values(north, 20)
    get = awaits_vouching(run, Pending(air.get, "ocean", 20).still_waits())
    with pytest.raises(gridlink.ReplayMismatch):
        put_other_values(south, 20)
    awaits_vouching(run, get)
    air.abort()


def test_it_vouches_if_the_model_has_asked_next_time(story):
    run, air = crash_after_gets(story, {"ranks": 2})
    south, north = ocean(run, 0), ocean(run, 1)
    assert south.next_time("out") == 30
    south.get("air", 20), put(north, 20, cells=NORTH), read(air, 20)


def crash_with_two_outputs(story, *saved):
    """The southern rank had put step 0 of these outputs. The northern one puts other values."""
    text = model("ocean", puts=True, **OCEAN) + table("components.ocean.outputs.ice", every=10)
    reads = {"ocean": {}, "ice": {"from": "ocean.ice"}}
    run = story(text + 'fields.x = { units = "1" }\n' + model("air", reads=reads), brokers=4)
    air, south, north = run.link("air", broker="b2"), ocean(run, 0), ocean(run, 1)
    for output in saved:
        south.put(output, 0, {"x": values(0, SOUTH)})
    south.abort(), north.abort()
    north = ocean(run, 1)
    for output in "out", "ice":
        north.put(output, 0, {"x": values(0, NORTH) + 1})
    return run, air, ocean(run, 0)


def test_a_new_put_does_not_vouch_for_another_output_s_replay_that_may_raise(story):
    run, air, south = crash_with_two_outputs(story, "out")
    replay = put_other_values(south, 0, wait=False)
    south.put("ice", 0, {"x": values(0, SOUTH) + 1})
    get = awaits_vouching(run, Pending(air.get, "ocean", 0).still_waits())
    with pytest.raises(gridlink.ReplayMismatch):
        replay.wait()
    put(south, 10, cells=SOUTH), get.result()


def test_a_close_after_a_mismatch_vouches_for_no_other_output(story):
    run, air, south = crash_with_two_outputs(story, "out", "ice")
    with pytest.raises(gridlink.ReplayMismatch):
        put_other_values(south, 0)
    south.close()
    awaits_vouching(run, Pending(air.get, "ice", 0).still_waits())
    air.abort()


def test_nor_for_the_put_that_raised_though_the_model_then_asks_next_time(story):
    run = story(table("timeouts", lost="3s") + pair(OCEAN), brokers=4)
    air = run.link("air", broker="b2")
    crash_apart(run), read(air, 0)
    put_other_values(ocean(run, 1), 10)
    with pytest.raises(gridlink.ReplayMismatch):
        put_other_values(south := ocean(run, 0), 10)
    south.next_time("out"), south.close()
    with blames(gridlink.PeerLost, "ocean", 0, 10):
        air.get("ocean", 10)


@pytest.mark.parametrize("way", ["a later put", "a close", "a put after a mismatch", "vouch"])
def test_a_rank_that_goes_on_past_its_saved_put_vouches_for_it(story, way):
    run = story(pair(OCEAN), brokers=4)
    air = run.link("air", broker="b2")
    crash_apart(run), read(air, 0)
    put(ocean(run, 1), 10, cells=NORTH)
    south = ocean(run, 0)
    if way in ("a put after a mismatch", "vouch"):
        with pytest.raises(gridlink.ReplayMismatch):
            put_other_values(south, 10)
    get = awaits_vouching(run, Pending(read, air, 10))
    {"a close": south.close, "vouch": south.vouch}.get(way, lambda: put(south, 20, cells=SOUTH))()
    get.result()


@pytest.mark.parametrize("peer", ["lives on", "has finished", "has detached"])
def test_a_rank_that_restarts_alone_waits_for_no_replay(story, peer):
    text = model("ocean", puts=True, reads={"air": {}}, **OCEAN) + TWO_WAY
    run = story(text, brokers=4)
    air, south, north = run.link("air", broker="b2"), ocean(run, 0), ocean(run, 1)
    put(south, 0, 10, cells=SOUTH), put(north, 0, cells=NORTH), north.abort()
    {"lives on": int, "has finished": south.close, "has detached": south.detach}[peer]()
    put(ocean(run, 1), 0, 10, cells=NORTH), read(air, 0, 10)


LAUNCHERS = {
    "mpirun": ({"OMPI_COMM_WORLD_RANK": "0", "OMPI_COMM_WORLD_SIZE": "2"}, "PMIX_NAMESPACE"),
    "srun": ({"SLURM_PROCID": "0", "SLURM_STEP_NUM_TASKS": "2"}, "SLURM_STEP_ID"),
}


@pytest.fixture(params=LAUNCHERS)
def launch(request, monkeypatch):
    """Gives the ranks that join from now on the variables of another start of the launcher."""
    variables, start = LAUNCHERS[request.param]

    def launch(number):
        for name, value in (variables | {start: str(number)}).items():
            monkeypatch.setenv(name, value)

    return launch


def test_a_rank_that_had_yet_to_join_is_of_its_launcher_s_new_start(story, launch):
    run = story(pair(OCEAN), brokers=4)
    air = run.link("air", broker="b2")
    launch(1), put(south := ocean(run, 0), 0, cells=SOUTH), south.abort()
    launch(2), put(ocean(run, 1), 0, cells=NORTH)
    get = awaits_vouching(run, Pending(read, air, 0))
    put(ocean(run, 0), 0, cells=SOUTH), get.result()


def test_a_rank_that_had_finished_is_awaited_if_its_launcher_is_run_again(story, launch):
    run = story(pair(OCEAN), brokers=4)
    air = run.link("air", broker="b2")
    launch(1), put(south := ocean(run, 0), 0, 10, cells=SOUTH), south.close()
    put(north := ocean(run, 1), 0, cells=NORTH), read(air, 0), north.abort()
    launch(2), put(ocean(run, 1), 0, 10, cells=NORTH)
    get = awaits_vouching(run, Pending(read, air, 10))
    put(ocean(run, 0), 0, 10, cells=SOUTH), get.result()


def test_a_slow_rank_of_the_same_start_awaits_no_peer_that_has_crashed(story, launch):
    run = story(pair(OCEAN), brokers=4)
    air = run.link("air", broker="b2")
    launch(1), put(south := ocean(run, 0), 0, cells=SOUTH), south.abort()
    put(ocean(run, 1), 0, cells=NORTH), read(air, 0)


@open_bug("vouching/03")
def test_with_no_launcher_a_rank_that_had_yet_to_join_is_of_a_new_start_too(story):
    """The calls are those of the test above, in which the step must be read."""
    run = story(pair(OCEAN), brokers=4)
    air = run.link("air", broker="b2")
    put(south := ocean(run, 0), 0, cells=SOUTH), south.abort()
    put_other_values(ocean(run, 1), 0)
    found = outcome(air.get, "ocean", 0)
    promised(isinstance(found, gridlink.PeerLost), "the frame mixes two lives")


def test_a_restart_that_spares_a_detached_rank_ends_the_launch_all_the_same(story):
    """The last rank had yet to join when its model was restarted, and comes back first."""
    text = model("ocean", 3, puts=True, reads={"air": {}}, checkpoint_every=100) + TWO_WAY
    run, cells = story(text, brokers=4), (INDEX[:1], INDEX[1:2], NORTH)

    def join(rank):
        return run.link("ocean", rank, f"b{rank}", cells=cells[rank])

    air, spared, middle = run.link("air", broker="b2"), join(0), join(1)
    put(spared, 0, cells=cells[0]), spared.detach(), spared.close()
    put(middle, 0, cells=cells[1]), middle.abort()
    restart = m.Relaunch(1, {"ocean": [1, 2]}, 7, 1)
    admin.tell(run.folder, restart, PATIENCE)
    join(2).put("out", 0, {"x": values(0, NORTH) + 1})
    get = Pending(air.get, "ocean", 0).still_waits()
    put(join(1), 0, cells=cells[1]), get.result()


def test_a_rank_that_closed_on_an_error_is_blamed(story):
    run = story(table("timeouts", lost="3s") + pair(OCEAN), brokers=4)
    air = run.link("air", broker="b2")
    crash_apart(run), read(air, 0)
    put(ocean(run, 1), 10, cells=NORTH)
    south = ocean(run, 0)
    try:
        put_other_values(south, 10)
    except gridlink.ReplayMismatch:
        south.close()
    with blames(gridlink.PeerLost, "ocean", 0, 10) as caught:
        air.get("ocean", 10)
    assert "has yet to vouch" in str(caught.value)


def withhold_a_step_and_stop(story, text):
    run = story(text, brokers=4)
    air = run.link("air", broker="b2")
    crash_apart(run), read(air, 0), air.close()
    put_other_values(north := ocean(run, 1), 10), north.close()
    run.down()
    return run


def test_keep_first_serves_what_an_earlier_job_withheld(story):
    run = withhold_a_step_and_stop(story, pair(OCEAN))
    edit(run, pair(OCEAN | {"replay": "keep-first"})).up()
    frame = run.link("air", broker="b2").get("ocean", 10, timeout=PATIENCE)
    np.testing.assert_allclose(frame["x"], np.vstack([values(10, SOUTH), values(10, NORTH) + 1]))


def test_a_rewind_forgets_a_withheld_step(story):
    run = withhold_a_step_and_stop(story, pair(OCEAN))
    admin.rewind(run.up().folder, 0)
    air = run.link("air", broker="b2")
    for rank, cells in enumerate(HALVES):
        put(ocean(run, rank), 0, 10, cells=cells)
    read(air, 0, 10)


def test_a_step_stays_withheld_over_an_edit(story):
    run = withhold_a_step_and_stop(story, text := pair({"ranks": 2}))
    edit(run, text + model("extra", reads={"ocean": {}})).up()
    air, south, north = run.link("air", broker="b2"), ocean(run, 0), ocean(run, 1)
    put_other_values(north, 10)
    get = awaits_vouching(run, Pending(air.get, "ocean", 10))
    with pytest.raises(gridlink.ReplayMismatch):
        put_other_values(south, 10)
    awaits_vouching(run, get)
    put(south, 20, cells=SOUTH), get.result()


def test_it_stays_withheld_if_the_edit_leaves_one_rank(story):
    run = withhold_a_step_and_stop(story, pair({"ranks": 2}))
    edit(run, pair()).up()
    air, whole = run.link("air", broker="b2"), run.link("ocean")
    get = awaits_vouching(run, Pending(air.get, "ocean", 10))
    with pytest.raises(gridlink.ReplayMismatch):
        whole.put("out", 10, {"x": values(10) + 1})
    awaits_vouching(run, get)
    put(whole, 20), get.result(), read(air, 20)


MODEL = """
import os, signal, sys, time
from pathlib import Path
import numpy as np
import gridlink

def await_(condition):
    while not condition():
        time.sleep(0.02)

def is_awaited():
    causes = gridlink.RunHandle(os.environ["GRIDLINK_RUN"]).status().causes
    return any("vouch" in each.text for each in causes)

grid = gridlink.Grid.rectilinear(np.linspace(0, 360, 3), np.linspace(-90, 90, 3))
if sys.argv[1] == "air":
    with gridlink.join("air", grid=grid) as link:
        for t in 0, 10:
            values = np.unique(link.get("ocean", t)["x"])
            Path(f"read-{t}").write_text(" ".join(map(str, values)))
    sys.exit()
rank, second_value, joins_first = int(os.environ["GRIDLINK_RANK"]), float(sys.argv[2]), sys.argv[3]
is_second = Path("crashed").exists()
if rank == 1 and not is_second and joins_first == "False":
    signal.pause()
if rank == 0 and is_second and joins_first == "False":
    await_(Path("rejoined").exists)
with gridlink.join("ocean", grid=grid, cells=grid.index[rank : rank + 1]) as link:
    values = {"x": np.full((1, 2), second_value if is_second else 1.0)}
    if is_second:
        Path("rejoined").touch()
    if rank == 1 and not is_second:
        Path("joined").touch()
        signal.pause()
    if not is_second:
        await_(lambda: Path("joined").exists() or joins_first == "False")
        link.put("out", 0, values)
        Path("crashed").touch()
        os.kill(os.getpid(), signal.SIGKILL)
    if rank == 0 and sys.argv[4] == "waits":
        await_(lambda: Path("read-0").exists() or is_awaited())
    for t in 0, 10:
        link.put("out", t, values)
"""


def supervise(start_run, second_value, joins_first=True, head="", waits=True, **settings):
    """Rank 0 puts step 0 and crashes. In the next life it `waits` until a reader needs it."""
    words = f"{second_value} {joins_first} {'waits' if waits else 'hurries'}"
    producer = {"ranks": 2, "checkpoint_every": 10, "command": f"python model.py ocean {words}"}
    reader = {"checkpoint_every": 10, "command": "python model.py air"}
    text = table("run", end=20) + head + pair(producer | settings, reader)
    run = start_run(text, up=False)
    (run.path / "model.py").write_text(MODEL)
    job = run.start(gridlink_command("run", run.file, "--dir", run.dir))
    status, first = job.wait(), run.path / "read-0"
    return status, job.output, first.read_text() if first.exists() else None


@pytest.mark.parametrize("joins_first", [True, False])
def test_a_supervised_restart_with_other_bits_fails_with_nothing_read(start_run, joins_first):
    status, output, first = supervise(start_run, 2, joins_first)
    assert (status, first) == (1, None) and "ReplayMismatch" in output


def test_a_supervised_restart_with_the_same_bits_finishes(start_run):
    status, _, first = supervise(start_run, 1)
    assert (status, first) == (0, "1.0")


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"replay": "keep-first"}, "1.0 2.0"),
        ({"replay": "rewind", "waits": False}, "2.0"),
        ({"head": table("storage", recover="together"), "waits": False}, "2.0"),
    ],
    ids=["keep-first", "rewind", "together"],
)
def test_the_other_ways_to_restart_wait_for_no_vouching(start_run, settings, expected):
    status, _, first = supervise(start_run, 2, **settings)
    assert (status, first) == (0, expected)
