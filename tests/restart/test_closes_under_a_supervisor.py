"""A close belongs to one life. These tests speak to the coordinator as a supervisor does."""

from concurrent.futures import Future
from itertools import count
from threading import Thread

import numpy as np
import pytest

import gridlink
from gridlink.client import admin
from gridlink.config.runfile import load
from gridlink.wire import messages as m
from tests.harness import PATIENCE, wait_until

GRID = gridlink.Grid.rectilinear(np.linspace(0, 360, 5), np.linspace(-90, 90, 4))
RUN = """
timeouts.lost = "{lost}s"
[components.ocean]
ranks = 1
outputs.surface = {{ every = 1, fields = ["sst"] }}
[components.air]
ranks = 1
inputs.sea = {{ from = "ocean.surface", max_behind = {behind} }}
"""
BOTH = {"ocean": [0], "air": [0]}


class Background:
    """A call that hangs must not keep the test's process from ending."""

    def submit(self, function, *arguments):
        future = Future()

        def call():
            try:
                future.set_result(function(*arguments))
            except Exception as error:
                future.set_exception(error)

        Thread(target=call, daemon=True).start()
        return future


class Supervisor:
    def __init__(self, run):
        self._run, self._numbers = run, count(1)
        self.relaunch(BOTH, job=[*BOTH])

    def say(self, word):
        admin._ask(self._run.folder, word, PATIENCE)
        self._run.status()  # Every broker answers it, and so has heard.
        return word

    def relaunch(self, ranks, job=()):
        return self.say(m.Relaunch(1, ranks, 7, next(self._numbers), [*job]))

    def exited(self, ranks):
        return self.say(m.Exited(1, ranks, 7, next(self._numbers)))


@pytest.fixture
def begin(start_run):
    def start(lost=600, behind=2, supervised=True, **options):
        run = start_run(RUN.format(lost=lost, behind=behind), **options)
        supervisor = Supervisor(run) if supervised else None
        return run, supervisor, run.join("ocean", grid=GRID), run.join("air", grid=GRID)

    return start


@pytest.fixture
def pool():
    return Background()


def put(link, *times):
    for time in times:
        link.put("surface", time, {"sst": np.full((3, 4), float(time))})


def read(link, time):
    return float(link.get("sea", time)["sst"][0, 0])


def explained(run, call):
    """The kinds of cause for which the call waits, once it is not just being served."""

    def causes():
        return [cause.kind for cause in run.status().causes if cause.kind != "computing"]

    kinds = wait_until(lambda: causes() or call.done())
    assert not call.done(), call.result()
    return kinds


def test_a_replaced_producer_s_close_ends_no_stream(begin, pool):
    run, supervisor, ocean, air = begin()
    put(ocean, 0)
    read(air, 0)
    supervisor.relaunch({"ocean": [0]})
    ocean.close()
    get = pool.submit(read, air, 1)
    assert explained(run, get) == ["lost"]
    put(run.join("ocean", grid=GRID), 1)
    assert get.result(PATIENCE) == pytest.approx(1)


def test_a_producer_that_closes_as_it_crashes_ends_its_stream_only_if_it_exits_well(begin, pool):
    run, supervisor, ocean, air = begin()
    put(ocean, 0)
    read(air, 0)
    with pytest.raises(ZeroDivisionError):
        try:
            raise ZeroDivisionError
        finally:
            ocean.close()
    get = pool.submit(read, air, 1)
    assert explained(run, get) == ["closed"]
    assert not any(rank.ended for rank in run.status().ranks)
    supervisor.exited({"ocean": [0]})
    assert isinstance(get.exception(PATIENCE), gridlink.EndOfStream)


def test_a_plain_close_ends_the_stream_at_once_despite_a_late_copy_of_an_announcement(begin):
    run, supervisor, _, air = begin()
    announcement = supervisor.relaunch({"ocean": [0]})
    ocean = run.join("ocean", grid=GRID)
    supervisor.say(announcement)
    ocean.close()
    with pytest.raises(gridlink.EndOfStream):
        air.get("sea", 0, timeout=30)
    assert [rank.component for rank in run.status().ranks if rank.ended] == ["ocean"]


def test_a_closed_consumer_holds_its_producer_until_its_next_life_has_read(begin, pool):
    run, supervisor, ocean, air = begin()
    put(ocean, 0, 1)
    air.close()
    puts = pool.submit(put, ocean, *range(2, 9))
    assert explained(run, puts) == ["closed"]
    supervisor.relaunch({"air": [0]})
    assert explained(run, puts) == ["lost"]
    air = run.join("air", grid=GRID)
    assert [read(air, time) for time in range(9)] == pytest.approx(range(9))


def test_a_consumer_that_has_closed_and_exited_well_holds_until_it_is_detached(begin, pool):
    run, supervisor, ocean, air = begin()
    air.close()
    supervisor.exited({"air": [0]})
    puts = pool.submit(put, ocean, *range(9))
    assert explained(run, puts) == ["closed"]
    admin.detach(run.folder, "air", PATIENCE)
    puts.result(PATIENCE)


def test_a_put_waits_only_for_lost_for_a_consumer_that_closes_and_lives_on(begin, pool):
    _, _, ocean, air = begin(lost=6)
    air.close()
    assert isinstance(pool.submit(put, ocean, *range(9)).exception(PATIENCE), gridlink.PeerLost)
    assert ocean.next_time("surface") == 2


@pytest.mark.parametrize("announced", [{}, BOTH], ids=["on another machine", "on this one"])
def test_the_next_job_takes_back_the_closes_of_one_that_was_killed(begin, pool, announced):
    run, supervisor, ocean, air = begin(simulate_machines=False)
    put(ocean, 0)
    ocean.close()
    air.close()
    supervisor.exited(BOTH)
    run.kill_broker(*run.broker_processes())
    run.up()
    supervisor.relaunch(announced, job=BOTH)
    puts = pool.submit(put, run.join("ocean", grid=GRID), *range(1, 9))
    wait_until(lambda: puts.done() or "air" in [c.component for c in run.status().causes])
    air = run.join("air", grid=GRID)
    assert [read(air, time) for time in range(9)] == pytest.approx(range(9))


def test_a_lower_max_behind_drops_no_step_of_a_closed_consumer(begin):
    run, _, ocean, air = begin(behind=10, supervised=False)
    put(ocean, *range(10))
    ocean.close()
    air.close()
    run.down()
    run.file.write_text(RUN.format(lost=600, behind=2))
    run.spec = load(run.file)
    run.up()
    with run.join("air", grid=GRID) as air:
        read(air, 0)
    with run.join("air", grid=GRID) as air:
        assert air.next_time("sea") == 1
        assert [read(air, time) for time in range(1, 10)] == pytest.approx(range(1, 10))
