"""The keys of a long experiment, and what the supervisor and the report make of one."""

import time

import numpy as np
import pytest

import gridlink
from gridlink.config.runfile import parse
from tests.harness import Run, cli
from tests.support.edits.editing import edit
from tests.support.launch.runs import coupled
from tests.support.stories import INDEX, Pending, check, model, pair, put, values


def test_a_put_outside_its_valid_range_saves_nothing_and_says_where(story):
    ranged = 'fields.x = { units = "K", dtype = "float32", valid = [0, 20.1] }'
    run = story(pair().replace('fields.x = { units = "1" }', ranged))
    ocean, air = run.link("ocean"), run.link("air")
    for bad, shown in [(20.5, "20.5 K"), (np.nan, "nan K"), (-np.inf, "-inf K")]:
        with pytest.raises(
            gridlink.OutOfRange, match=f'"x" is {shown} in cell 22, at 67.50°N 90.00°W'
        ):
            ocean.put("out", 0, {"x": np.where(INDEX == 22, bad, 1)})
    ocean.put("out", 0, {"x": values(0)})
    check(air.get("ocean", 0), 0)
    ocean.put("out", 10, {"x": np.ma.masked_invalid(np.where(INDEX == 3, np.nan, 20.1))})


@pytest.mark.parametrize(
    ("text", "words"),
    [
        (pair().replace('units = "1"', "valid = [3, 1]"), "is no range"),
        (pair().replace('units = "1"', "valid = [nan, 1]"), "is no range"),
        ("[run]\nend = 25\n" + pair(), "multiple of 10s"),
        ("[run]\nbegin = 20\nend = 20\n" + pair(), "must be later"),
        (pair({"cwd": "nowhere"}), "cannot find"),
        (pair() + "[components.air.env]\nA = 1.5", "must be text"),
        (pair({"replay": "rewind", "checkpoint_every": 40}), "air could not go"),
    ],
)
def test_keys_that_cannot_work_are_refused(text, words):
    with pytest.raises(gridlink.ConfigError, match=words):
        parse(text)


def test_a_command_has_its_own_folder_and_variables(tmp_path):
    (tmp_path / "sea").mkdir()
    text = model("ocean", cwd="sea", command="echo $DEPTH > found")
    run = Run(tmp_path, text + "[components.ocean.env]\nDEPTH = 4000\n")
    assert cli("run", run.file, "--dir", run.dir).returncode == 0
    assert (tmp_path / "sea/found").read_text() == "4000\n"


def test_restarts_are_counted_since_the_last_checkpoint(tmp_path):
    run = Run(tmp_path, coupled(checkpoints=True, ranks=1))
    for t in (2, 6, 10):
        (tmp_path / f"crash-ocean-0-{t}").touch()
    done = cli("run", run.file, "--dir", run.dir, "--restarts", 1)
    assert done.returncode == 0 and done.stderr.count("(1 of 1)") == 3, done.stderr


@pytest.mark.parametrize(
    ("command", "restarts"),
    [
        ("python ocaen.py", 1),
        ("python -c 'import gridlink; raise gridlink.Deadlock(1)'", 0),
        ("python -c 'import gridlink; raise gridlink.OutOfRange(1)'", 0),
    ],
)
def test_a_crash_that_would_recur_is_not_tried_five_times(tmp_path, command, restarts):
    run = Run(tmp_path, model("ocean", puts=True, checkpoint_every=40, command=command))
    done = cli("run", run.file, "--dir", run.dir)
    assert done.returncode == 1 and done.stderr.count("Restarting") == restarts, done.stderr


@pytest.mark.parametrize("name", ["status.json", "history.jsonl", "run.json"])
def test_report_on_a_damaged_folder_gives_no_traceback(tmp_path, name):
    run = Run(tmp_path, coupled(ranks=1))
    assert cli("run", run.file, "--dir", run.dir).returncode == 0
    file = run.dir / name
    sound = file.read_bytes() if file.exists() else b""
    reading = b'{"at":%s,"components":{"ocean":{"time":%s,"timing":{"computing":%s}}}}\n'
    senseless = reading % (b"1", b"1", b"1") + reading % (b"1e308", b"9" * 18, b"1e308")
    for damaged in (
        b"\xff" + sound,
        sound.replace(b"ocean", b"oc\xe9an"),
        senseless,
        sound.replace(b'"name":"ocean"', b'"name":"other"'),
        b"[" * 100000,
    ):
        file.write_bytes(damaged)
        done = cli("report", "--dir", run.dir, "--plot", tmp_path / "plot.svg")
        assert "Traceback" not in done.stderr, done.stderr


def test_a_run_goes_from_its_begin_to_its_end_which_may_be_raised(story):
    text = pair({"checkpoint_every": 40}, every=20, reduce="mean", lag=10)
    run = story("[run]\nbegin = 90\nend = 160\n" + text)
    ocean, air = run.link("ocean"), run.link("air")
    assert (ocean.restart_time, ocean.next_time("out"), air.next_time("ocean")) == (90, 90, 120)
    assert [t for t in range(0, 300, 10) if air.due("ocean", t)] == [120, 140, 160]
    assert [t for t in range(0, 300, 10) if ocean.due("out", t)] == list(ocean.times("10s"))
    with pytest.raises(gridlink.UsageError, match="put at 90, 100"):
        put(ocean, 80)
    put(ocean, *ocean.times(10))
    ocean.checkpoint(160)
    with pytest.raises(gridlink.UsageError, match=r"before run\.end"):
        put(ocean, 160)
    for t in (120, 140, 160):
        check(air.get("ocean", t), t - 15)
    run.down()
    edit(run, "[run]\nbegin = 90\nend = 180\n" + text).up()
    ocean = run.link("ocean")
    put(ocean, *ocean.times(10))
    check(run.link("air").get("ocean", 180), 165)
    run.down()
    assert cli("rewind", "--dir", run.dir, "--to", 90).returncode == 0
    assert run.up().link("ocean").times(10) == range(90, 180, 10)


def test_a_replay_that_differs_names_its_fields_and_the_ways_forward(story):
    run = story(pair().replace('fields.x = { units = "1" }', 'fields = ["x", "y"]'))
    run.link("ocean").put("out", 0, {"x": values(0), "y": values(0)})
    with pytest.raises(gridlink.ReplayMismatch, match=r'differ: y\..*gridlink rewind.*= "rewind"'):
        run.link("ocean").put("out", 0, {"x": values(0), "y": values(1)})


class Lazy:
    """As an array of JAX's, it is computed when its values are asked for."""

    def __dlpack__(self, **options):
        time.sleep(1)
        return values(0).__dlpack__(**options)

    def __dlpack_device__(self):
        return 1, 0


def test_neither_a_slow_start_nor_a_lazy_array_counts_against_the_coupling(story):
    two_way = model("ocean", puts=True, reads={"air": {}}) + model("air", puts=True)
    run = story(two_way)
    ocean = run.link("ocean")
    put(ocean, 0)
    late = Pending(lambda: (time.sleep(1), put(run.link("air"), 0)))
    ocean.get("air", 0)
    late.result()
    ocean.put("out", 10, {"x": Lazy()})
    timing = ocean.timing
    assert timing.waiting == 0 and timing.computing >= 1 > timing.inside
