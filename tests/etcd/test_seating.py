"""Whose word on the voters a broker takes, and what a coordinator makes of half a recovery."""

from contextlib import closing
from unittest.mock import Mock

import pytest

from gridlink.cluster.store.embedded_etcd.hearsay import PATIENCE, Hearsay
from gridlink.cluster.store.embedded_etcd.seat import FILE, Seat, read_note
from gridlink.cluster.write_batcher import REPLACING, WriteBatcher
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.identity import Identity
from gridlink.wire.seating import Attendee, Rumour, Seating, Voter
from tests.support.etcd.seating import OURS, STRANGER, UNUSED, seed, told

SEEDS = ["a:1", "b:1", "c:1"]


def moved(seating, name, run, port=1):
    return seating.giving({1: Voter(name, name, None, f"{name}:{port}", 9, port)}, run)


def opened(folder):
    return closing(Seat(SEEDS, None, folder, "token", "127.0.0.1", True))


FIRST = moved(Seating(), "x", "ours")


@pytest.fixture
def seat(tmp_path):
    with opened(tmp_path) as seat:
        yield seat


@pytest.mark.parametrize("other", [UNUSED, Identity("theirs"), Identity("copy", ("ours",))])
def test_another_runs_later_seating_is_not_taken(seat, other):
    for name, speaker in ("y", other), ("z", OURS):
        seat.hear([Rumour(moved(FIRST, name, "ours"), speaker, "")], STRANGER, OURS, 0)
    assert seat.addresses() == [*SEEDS, "z:1"]
    assert told(seed(0, has_records=False), FIRST, other).own.seating == Seating()


def test_a_voters_latest_address_stands_and_none_is_stored(seat):
    for port in 2, 3, 1:
        seat.hear([Rumour(moved(Seating(), "x", "", port), UNUSED, "")], STRANGER, UNUSED, 0)
    seat.obey(FIRST)
    assert seat.addresses() == [*SEEDS, "x:3"]
    assert not seat.hearsay.firm.voters[1].address


def test_a_copy_heeds_its_own_brokers_and_not_its_originals():
    me = seed(1, Identity("", ("ours",)), has_records=False)
    assert told(me, FIRST, OURS).own.seating == Seating()
    assert told(me, FIRST, me.identity).own.seating == FIRST
    assert told(me, FIRST, Identity("copy", ("ours",))).own.seating == FIRST


def test_an_unused_seed_keeps_nothing_of_a_leftover_disks_seating():
    hearsay = told(seed(1, UNUSED), FIRST)
    assert (hearsay.own.seating, hearsay.firm) == (FIRST, Seating())


@pytest.mark.parametrize("votes", [True, False])
def test_a_voter_takes_a_new_tenure_on_hearsay_only_for_want_of_a_quorum(votes):
    hearsay = told(me := seed(1), again := FIRST.giving({1: None}, "ours"))
    assert hearsay.own.seating == Seating()
    hearsay.review(me, votes, PATIENCE)
    hearsay.review(me, False, 9 * PATIENCE)
    assert hearsay.own.seating == (Seating() if votes else again)


def test_a_voter_that_would_have_no_seat_yields_to_no_silence():
    hearsay = told(me := seed(1), FIRST)
    hearsay.review(me, False, 9 * PATIENCE)
    assert (hearsay.own.seating, hearsay.withstood) == (Seating(), "there")


def test_a_voter_whose_seat_would_stay_yields_to_no_silence():
    hearsay = told(me := seed(0), FIRST)
    hearsay.review(me, False, 9 * PATIENCE)
    assert (hearsay.own.seating, hearsay.withstood) == (Seating(), "there")
    hearsay.hear([Rumour(FIRST, OURS, "there")], seed(2), me, 9 * PATIENCE)
    assert hearsay.own.seating == FIRST


def test_a_voter_follows_the_other_that_stays_at_once():
    assert told(seed(0), FIRST, sender=seed(2)).own.seating == FIRST


def test_the_stores_word_undoes_hearsay_but_not_its_own_later_word():
    hearsay = told(seed(1, has_records=False), FIRST)
    hearsay.obey(Seating(), votes=False)
    assert hearsay.firm == Seating()
    for seating in FIRST, Seating():
        hearsay.obey(seating, votes=False)
    assert hearsay.own.seating == FIRST


def test_an_earlier_seating_is_not_taken_on_hearsay():
    hearsay = told(me := seed(1, has_records=False), later := moved(FIRST, "y", "ours"))
    hearsay.hear([Rumour(FIRST, OURS, "there")], seed(2), me, 1)
    hearsay.review(me, False, 1)
    assert hearsay.own.seating == later


@pytest.mark.parametrize(
    ("voted_since", "old_disks", "decided", "restored"),
    [
        pytest.param(1, 3, FIRST, ["m0", "m1", "m2"], id="a restore was outvoted"),
        pytest.param(1, 3, Seating(), [], id="the restore stands"),
        pytest.param(1, 2, FIRST, [], id="one missed the move and one has an old disk"),
        pytest.param(0, 3, FIRST, [], id="the move is under way"),
    ],
)
def test_only_three_earlier_voters_prove_a_restore(voted_since, old_disks, decided, restored):
    me = Attendee(FIRST.voters[1], OURS, True)
    hearsay = Hearsay(FIRST if voted_since else Seating(), "here", voted_since)
    for index in [*range(3)] * 2:
        sender = seed(index, has_records=index < old_disks)
        hearsay.hear([Rumour(Seating(), OURS, ""), Rumour(FIRST, OURS, "")], sender, me, 0)
    hearsay.obey(decided, votes=False)
    assert hearsay.restored == restored


def life_of(folder, started):
    """The others' addresses are not known, so that no member runs."""
    card = BrokerInfo(name="x", life=1, address="x:1", machine="x", started=started, identity=OURS)
    with opened(folder) as seat:
        others = {at: Voter(str(at), str(at), None) for at in (0, 2)}
        seat.obey(Seating().giving(others | {1: seat.voter}, "ours"))
        return seat.begin(card).voter


def test_a_voter_that_restarts_keeps_its_port_and_counts_as_later_whatever_its_clock(tmp_path):
    first, second = life_of(tmp_path, 3600), life_of(tmp_path, 0)
    assert Seating().giving({1: first}, "ours").informed([second]).voters[1] == second != first
    assert read_note(tmp_path).port == second.port == first.port


def test_no_flipped_bit_passes_for_another_seating(tmp_path):
    life_of(tmp_path, 0)
    sound, text = read_note(tmp_path), (tmp_path / FILE).read_bytes()
    for at in range(len(text)):
        (tmp_path / FILE).write_bytes(text[:at] + bytes([text[at] ^ 2]) + text[at + 1 :])
        assert (note := read_note(tmp_path)) is None or note.sealed() == sound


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
