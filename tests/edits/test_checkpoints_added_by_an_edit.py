"""A reader that an edit gives checkpoints may be anywhere, and the run can go back to its cut."""

import pytest

from tests.harness import cli, wait_until
from tests.support.edits.editing import edit
from tests.support.launch.scripts import job, write
from tests.support.stories import model, put, values

MEAN = {"ocean": {"every": 20, "reduce": "mean", "lag": 10}}
OCEAN = """
with join() as link:
    for t in link.times(10):
        if t == 40 and once("crashed"):
            os.kill(os.getpid(), signal.SIGKILL)
        link.put("out", t, {"x": [float(t)]})
        if link.checkpoint_due(t + 10):
            link.checkpoint(t + 10)
"""
LATE_CRASH = """
import time
with join() as link:
    for t in link.times(10):
        if t == 50 and once("crashed"):
            while not os.path.exists(link.folder.path / "archive/new_2030-01-01T000040.nc"):
                time.sleep(0.05)
            os.kill(os.getpid(), signal.SIGKILL)
        link.put("out", t, {"x": [float(t)]})
        if link.checkpoint_due(t + 10):
            link.checkpoint(t + 10)
"""


def run_file(reads=MEAN, **archiver):
    text = 'run = { start = "2030-01-01", end = 80 }\nstorage.recover = "together"\n'
    text += model("ocean", puts=True, command="python ocean.py", checkpoint_every=20)
    return text + model("archiver", reads=reads, command="gridlink archive", **archiver)


def test_a_job_outlives_a_crash_before_the_archivers_first_checkpoint(start_run):
    write(run := start_run(run_file(), up=False), ocean=OCEAN)
    assert job(run, "--for", "40").wait() == 75
    command = job(edit(run, run_file(checkpoint_every=20)))
    command.result()
    assert (run.path / "crashed").exists()


def logged(input, **log):
    text = 'storage.recover = "together"\n' + model("ocean", puts=True, checkpoint_every=20)
    reads = {"ocean": input | {"max_behind": 9}}
    return text + model("log", reads=reads, command="gridlink archive", **log)


def gets(link, start, end):
    times = [t for t in range(start, end, 10) if link.due("ocean", t)]
    for t in times:
        frame = link.get("ocean", t, timeout=20)
        assert frame["x"].data == pytest.approx(values(sum(frame.window) / 2))
    return times


def give_checkpoints(story, input, stop):
    """The ocean is at 40, and the log has made its reads before `stop`. Gives those too."""
    run = story(logged(input))
    with run.link("ocean") as ocean, run.link("log") as log:
        put(ocean, 0, 10), ocean.checkpoint(20), put(ocean, 20, 30), ocean.checkpoint(40)
        got = gets(log, 0, stop)
    run.down()
    return edit(run, logged(input, checkpoint_every=20)).up(), got


def rewind(run, cut):
    done = cli("rewind", "--dir", run.dir, "--to", str(cut))
    assert not done.returncode, done.stderr


LAGGED = {"lag": 20}
STOPS = [(MEAN["ocean"], stop) for stop in (20, 40, 60)] + [({}, 30), ({}, 40)]
STOPS += [(LAGGED, stop) for stop in (30, 40, 50, 60)]


@pytest.mark.parametrize("reads_on", [False, True])
@pytest.mark.parametrize(("input", "stop"), STOPS)
def test_a_rewind_to_the_edit_leaves_it_every_later_read(story, input, stop, reads_on):
    run, got = give_checkpoints(story, input, stop)
    with run.link("ocean") as ocean, run.link("log") as log:
        begin = log.restart_time
        put(ocean, 40, 50), gets(log, begin, 60 * reads_on), put(ocean, 60)
    rewind(run, 40)
    with run.link("ocean") as ocean, run.link("log") as log:
        assert (ocean.restart_time, log.restart_time) == (40, begin)
        put(ocean, 40, 50), ocean.checkpoint(60), put(ocean, 60, 70)
        assert got + gets(log, begin, 80) == [t for t in range(0, 80, 10) if log.due("ocean", t)]


@pytest.mark.parametrize("stop", [30, 60])
def test_the_run_can_be_edited_again_after_that_rewind(story, stop):
    run, _ = give_checkpoints(story, LAGGED, stop)
    for text in logged(LAGGED, checkpoint_every=40), None:
        with run.link("ocean") as ocean, run.link("log") as log:
            assert (ocean.restart_time, log.restart_time) == (40, stop)
            put(ocean, 40, 50), gets(log, stop, 70)
        rewind(run, 40)
        if text:
            run.down(), edit(run, text).up()


def test_a_rewind_to_the_beginning_takes_it_along(story):
    run, _ = give_checkpoints(story, LAGGED, 60)
    with run.link("ocean") as ocean, run.link("log"):
        put(ocean, 40)
    rewind(run, 0)
    with run.link("ocean") as ocean, run.link("log") as log:
        put(ocean, 0, 10), ocean.checkpoint(20), log.checkpoint(20), gets(log, 20, 40)
        wait_until(lambda: log.restart_time == 20)


def archived(run, name):
    return sorted(file.stem[-4:] for file in (run.dir / "archive").glob(f"{name}_*.nc"))


def edited_at_40(start_run, text, ocean=OCEAN, reads=MEAN):
    write(run := start_run(run_file(reads), up=False), ocean=ocean)
    assert job(run, "--for", "40").wait() == 75
    return edit(run, text)


def test_an_input_that_the_same_edit_adds_is_read_again_from_the_cut(start_run):
    text = run_file(MEAN | {"new": {"source": "ocean"}}, checkpoint_every=20)
    job(run := edited_at_40(start_run, text, LATE_CRASH)).result()
    assert (run.path / "crashed").exists()
    assert archived(run, "new") == ["0040", "0050", "0100", "0110"]


def test_that_inputs_files_are_still_its_own_after_the_next_edit(start_run):
    reads = MEAN | {"new": MEAN["ocean"] | {"source": "ocean"}}
    run = edited_at_40(start_run, run_file(reads, checkpoint_every=20))
    assert job(run, "--for", "20").wait() == 75
    assert archived(run, "new") == ["0040"]
    job(edit(run, run_file(reads, checkpoint_every=40))).result()
    assert archived(run, "new") == ["0040", "0100"]


def test_short_jobs_get_on_while_its_next_read_is_two_cuts_away(start_run):
    reads = {"ocean": MEAN["ocean"] | {"every": 40}}
    run = edited_at_40(start_run, run_file(reads, checkpoint_every=20), reads=reads)
    assert [job(run, "--for", "20").wait() for _ in range(2)] == [75, 0]
    assert archived(run, "ocean") == ["0000", "0040"]


def forced(**log):
    text = 'storage.recover = "together"\n'
    text += model("air", puts=True, reads={"ocean": {"max_behind": 9}}, checkpoint_every=20)
    text += model("ocean", puts=True, command="gridlink stand-in ocean ocean.nc")
    reads = {"ocean": LAGGED | {"max_behind": 9}}
    return text + model("log", reads=reads, command="gridlink archive", **log)


def advance(air, start):
    put(air, *gets(air, start, start + 20)), air.checkpoint(start + 20)


@pytest.mark.parametrize("last_put", [30, 50])
def test_the_time_to_which_a_rewind_takes_it_can_become_a_cut(story, last_put):
    run = story(forced())
    with run.link("air") as air, run.link("ocean") as ocean, run.link("log") as log:
        put(ocean, 0, 10), advance(air, 0), put(ocean, 20, 30), advance(air, 20)
        put(ocean, *range(40, last_put + 10, 10)), gets(log, 0, last_put + 30)
    run.down(), edit(run, forced(checkpoint_every=20)).up()
    rewind(run, 40)
    with run.link("air") as air, run.link("ocean") as ocean, run.link("log") as log:
        assert log.restart_time == 60
        put(ocean, 40, 50), advance(air, 40)
    done = cli("rewind", "--dir", run.dir, "--to", "60")
    assert not done.returncode, done.stderr
    with run.link("ocean") as ocean, run.link("log") as log:
        put(ocean, 60)
        assert gets(log, log.restart_time, 90) == [60, 70, 80]
