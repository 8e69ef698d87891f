"""Native puts that are in flight during a get, keep their pieces back, or wait for credit."""

import pytest

from gridlink.client.calls import plans, put_plan
from gridlink.client.putting.output import Output
from gridlink.wire import messages as m
from tests.simulator.clock import sleep
from tests.simulator.nemesis import simulate
from tests.simulator.rank import Rank
from tests.simulator.scenario import INPUT
from tests.simulator.scripting import AIR, OCEAN, one_way, play

STEADY = range(8, 14)


@pytest.fixture
def overlapping(monkeypatch):
    """A model makes its get between a put and that put's receipt. Any piece is long."""

    def put_early(rank, output, time, fields):
        receipt = rank.link.put(output, time, fields, wait=False)
        if last_reads.get(rank) == time - 1 and rank.link.due(INPUT, time):
            rank._get(INPUT, time)
        sleep(rank._random.uniform(0, rank._world.scenario.pace))
        rank._despite_interrupts(receipt.wait)

    def get(rank, name, time, real=Rank._get):
        if name != INPUT or last_reads.get(rank) != time:
            real(rank, name, time)
        if name == INPUT:
            last_reads[rank] = time

    last_reads = {}
    monkeypatch.setattr(Rank, "_put_early", put_early)
    monkeypatch.setattr(Rank, "_get", get)
    monkeypatch.setattr(put_plan, "LEAST_KEPT", 0)


@pytest.mark.parametrize("seed", range(10))
def test_random_faults_break_no_promise(overlapping, seed, monkeypatch):
    monkeypatch.setattr(plans, "_is_lagged", lambda *_: seed % 2)
    simulate(seed)


@pytest.mark.parametrize("lag", [0, 1])
def test_a_piece_is_kept_until_after_the_get_only_if_no_model_awaits_it(overlapping, lag):
    """The air's rows are there before each of its gets, since the ocean is quicker."""

    def note_piece(end, message):
        if isinstance(message, m.Put) and end.process.key == AIR:
            events.append(("sent", message.time))

    def story(world):
        world.network.taps.append(note_piece)
        world.watchers.append(lambda rank, *event: rank.key == AIR and events.append(event))
        world.watchers.append(
            lambda rank, call, _: (rank.key, call) == (AIR, "put") and sleep(0.05)
        )

    events, reads = [], {"source": "air", "lag": 3 * lag}
    air = {"lag": 3 - 3 * lag, "max_behind": 6}
    play(one_way(reads, air, waits=(False,), timeouts=(None,), pace=0.01), story)
    kept = [events.index(("get", t)) < events.index(("sent", t)) for t in STEADY]
    assert any(kept) == bool(lag)


def test_a_put_that_is_held_briefly_waits_in_c(monkeypatch):
    def await_credit(flow, time, real=Output._await_credit):
        in_python.append(time)
        real(flow, time)

    def note_request(end, message):
        if isinstance(message, m.RequestCredit) and end.process.key == OCEAN:
            asked.append(message.time)

    def story(world):
        world.network.taps.append(note_request)
        world.watchers.append(
            lambda rank, call, _: (rank.key, call) == (AIR, "get") and sleep(0.05)
        )

    in_python, asked = [], []
    monkeypatch.setattr(Output, "_await_credit", await_credit)
    play(one_way(air={"max_behind": 1}, waits=(True,), pace=0.001), story)
    assert set(STEADY) <= set(asked) and len(set(STEADY) & set(in_python)) <= 1
