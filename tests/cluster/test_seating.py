"""Whose word on the voters a broker takes, and what a coordinator makes of half a recovery."""

from contextlib import closing
from unittest.mock import Mock

import pytest

from gridlink.cluster.store.embedded_etcd.seat import Seat
from gridlink.cluster.write_batcher import REPLACING, WriteBatcher
from gridlink.wire.identity import Identity
from gridlink.wire.seating import Seating, Voter

SEEDS = ["a:1", "b:1", "c:1"]


def moved(seating, name, run, port=1):
    return seating.giving({1: Voter(name, name, None, f"{name}:{port}", 9, port)}, run)


@pytest.fixture
def seat(tmp_path):
    with closing(Seat(SEEDS, None, tmp_path, "token", "127.0.0.1", True)) as seat:
        yield seat


@pytest.mark.parametrize("other", ["", "theirs"])
def test_another_runs_later_seating_is_not_taken(seat, other):
    ours, first = Identity("ours"), moved(Seating(), "x", "")
    assert seat.hear(first, ours)
    assert not seat.hear(moved(first, "y", other), ours)
    assert seat.hear(moved(first, "z", "ours"), ours) and not seat.hear(first, ours)
    assert seat.addresses() == [*SEEDS, "z:1"]


def test_a_voters_latest_address_stands_and_none_is_stored(seat):
    for port in 2, 3, 1:
        seat.hear(moved(Seating(), "x", "", port), Identity())
    assert seat.addresses() == [*SEEDS, "x:3"]
    assert not seat.seating.for_storing().voters[1].address


def test_records_are_replaced_wholly_or_count_as_none():
    due, states = [], [{"run": b"old"}]
    env = Mock(later=lambda _, action: due.append(action), now=float)
    env.work = lambda _pool, job, done, _failed: due.append(lambda: done(job()))
    store = Mock(swap=lambda _key, _ballot, writes: not states.append(states[-1] | writes))
    new = {"run": b"new"} | {f"placement/{n}": b"new" for n in range(250)}
    WriteBatcher(env, store, b"", dict(states[0]), deposed := Mock()).replace_all(new)
    while due:
        due.pop(0)()
    found = [WriteBatcher(env, store, b"", state, Mock()).committed for state in states[1:]]
    assert len(found) > 3 and all(each.keys() == {REPLACING} for each in found[:-1])
    assert found[-1] == new | {REPLACING: b""} and deposed.call_count == 1
