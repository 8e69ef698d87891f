"""In doubt, a restarted rank is offered its last read again, and is told so. Otherwise not."""

import os
import pickle
import shutil
import signal

import psutil
import pytest

import gridlink
from gridlink.apps.archive.archiver import archive
from gridlink.apps.consumer import Consumer
from gridlink.apps.embedding.joined import Joined
from tests.harness import wait_until
from tests.support.archive import histories as days
from tests.support.archive.jobs import copy_of
from tests.support.exchange.early_puts import early  # noqa: F401
from tests.support.stories import GRID, check, pair, put, read

TIMES = range(0, 60, 10)


def rest(link):
    """The first read of a new life, and those of all its reads that are marked."""
    times = range(link.next_time("ocean"), TIMES.stop, 10)
    frames = [link.get("ocean", t) for t in times]
    for frame in frames:
        check(frame, frame.time)
    return times[0], [frame.time for frame in pickle.loads(pickle.dumps(frames)) if frame.repeated]


def await_loss(run):
    wait_until(lambda: [r.state for r in run.status().ranks if r.component == "air"] == ["lost"])


@pytest.fixture
def run(story):
    run = story(pair(max_behind=8), brokers=4)
    put(run.link("ocean", broker="b0"), *TIMES)
    return run


def stops_as_its_get_ends():
    link = gridlink.join("air", rank=0, grid=GRID)
    read(link, 0, 10, 20)
    link._account = lambda *_: os.kill(os.getpid(), signal.SIGSTOP)
    link.get("ocean", 30)


@pytest.mark.parametrize("fate", ["frozen", "lost with near", "killed elsewhere", "killed"])
@pytest.mark.parametrize("between", ["nothing", "a life", "a new job"])
def test_a_get_that_may_have_returned_comes_again_with_a_mark(run, fate, between):
    air = run.spawn(stops_as_its_get_ends, broker="elsewhere" if "elsewhere" in fate else "b3")
    wait_until(lambda: psutil.Process(air.pid).status() == psutil.STATUS_STOPPED)
    if fate == "lost with near":
        run.kill_broker("b3")
        wait_until(lambda: "b3" not in run.holders("air"))
    if fate != "frozen":
        air.kill()
    if fate == "killed":
        await_loss(run)
    if between == "a life":
        run.link("air", broker="b1").close()
    elif between == "a new job":
        run.down(), run.up().link("ocean")
    assert rest(run.link("air", broker="b1")) == (30, [] if fate == "killed" else [30])


@pytest.mark.parametrize("end", ["close", "abort"])
@pytest.mark.parametrize("broker", ["b3", "elsewhere"])
def test_a_rank_that_leaves_between_gets_repeats_nothing(run, end, broker):
    read(air := run.link("air", broker=broker), 0, 10, 20)
    getattr(air, end)()
    if end == "abort":
        await_loss(run)
    assert rest(run.link("air", broker=broker)) == (30, [])


def test_a_rank_that_is_killed_just_after_a_get_repeats_nothing(run):
    def crashes():
        read(gridlink.join("air", rank=0, grid=GRID), 0, 10, 20)
        os.kill(os.getpid(), signal.SIGKILL)

    run.spawn(crashes, broker="b3").wait()
    assert rest(run.link("air", broker="b3")) == (30, [])


@pytest.mark.parametrize("end", ["close", "abort"])
def test_a_read_that_was_only_waited_for_has_no_mark(story, end):
    run = story(pair(max_behind=8))
    put(ocean := run.link("ocean"), 0)
    read(air := run.link("air", broker="b1"), 0)
    for _ in range(2):
        with pytest.raises(gridlink.Timeout):
            air.get("ocean", 10, timeout=0)
        air._session.wait(air._inputs["ocean"].cursor.tell(10))  # The log has reached near.
        getattr(air, end)()
        air = run.link("air", broker="b1")
    put(ocean, *TIMES[1:])
    assert rest(air) == (10, [])


def test_the_reads_after_a_checkpoint_are_marked_when_they_are_made_again(story):
    run = story(pair(air={"checkpoint_every": 100}, max_behind=8))
    put(run.link("ocean"), *TIMES)
    read(air := run.link("air"), 0, 10, 20)
    air.close()
    air = run.link("air")
    assert air.closed_at("ocean") == 30
    assert [t for t in TIMES if air.get("ocean", t).repeated] == [0, 10, 20]


def test_c_and_fortran_see_the_mark(run):
    read(air := run.link("air"), 0)
    air.close()
    joined = Joined(run.link("air"), 1)
    for t in 0, 10:
        joined.get("ocean", t, [], None)
        assert joined.repeated("ocean") == (t == 0)


def test_the_last_read_from_an_initial_file_is_marked(early):  # noqa: F811
    run, air = early
    assert not air.get("ocean", 0).repeated
    air = run.link("air")
    assert air.next_time("ocean") == 0
    assert [air.get("ocean", t).repeated for t in (0, 10)] == [True, False]


def test_closed_at_passes_no_unread_read_of_an_initial_file(early):  # noqa: F811
    run, air = early
    for t, closed_at in (0, 0), (10, 0), (20, 30):
        air.get("ocean", t), air.close()
        air = run.link("air")
        assert (air.next_time("ocean"), air.closed_at("ocean")) == (t + 10, closed_at)


def test_a_copy_goes_on_with_the_archive_whose_last_read_is_in_doubt(start_run, tmp_path):
    text = days.DAILY.format(ranks=1, archiver=days.SEA)
    run, out = start_run(text), tmp_path / "out"

    def on_frame(read):
        if read.time == 2 * days.DAY:
            read.link._lock.acquire()  # Or the progress thread might send the receipt.
            read.link.get = lambda *_: os.kill(os.getpid(), signal.SIGKILL)

    def archiver(folder):
        archive(Consumer(gridlink.RunHandle(folder), "archiver", 0), out, on_frame=on_frame)

    rank = run.spawn(archiver, run.dir, broker="elsewhere")
    with run.join("ocean", grid=days.NORTHERN) as ocean:
        days.put_daily(ocean, range(3))
    rank.wait(), run.down()
    assert days.means(out) == [0, 1, 2]
    copy = copy_of(start_run, run, text)
    shutil.rmtree(run.dir)
    days.daily_job(copy, range(3, 6), "--out", out).result()
    assert days.means(out) == [0, 1, 2, 3, 4, 5]
