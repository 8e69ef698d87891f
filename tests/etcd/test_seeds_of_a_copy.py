"""Which seeds of a copy, and of its original, may meet."""

from gridlink.cluster.admission import identity_by_seeds, why_foreign
from gridlink.cluster.store.embedded_etcd.bootstrap import Answer, fellows, is_stranger
from gridlink.cluster.store.embedded_etcd.process import EtcdProcess
from gridlink.wire import stamp
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.identity import Identity


def test_a_seed_that_missed_the_first_job_is_no_stranger_to_the_others(tmp_path):
    def answer(index, identity):
        stamp.write(disk := tmp_path / str(index), stamp.Stamp(identity))
        return EtcdProcess("etcd", disk / "etcd", index).answer()

    started, late = answer(0, Identity("copy")), answer(1, Identity("", ("original",)))
    assert not is_stranger(started, late) and not is_stranger(late, started)
    assert is_stranger(started, answer(2, Identity("original")))


def test_two_seeds_of_an_unstarted_copy_do_without_a_third_that_has_gone_on():
    one, other = (Answer(index, copy_of=("original",)) for index in range(2))
    for run in ("original", "another copy"):
        odd = Answer(2, runs=(run,))
        assert fellows(one, [other, odd]) == [other]
        assert fellows(odd, [one, other]) == []


def test_one_such_seed_never_makes_a_quorum_with_its_original():
    copy, original = Answer(0, copy_of=("original",)), Answer(1, runs=("original",))
    assert is_stranger(copy, original) and is_stranger(original, copy)


def test_two_copies_outvote_the_original_s_seed_though_it_is_heard_first():
    disks = Identity("", ("original",)), Identity("original"), Identity("", ("original",))
    cards = [
        BrokerInfo(name=f"m{n}", life=n, address="", machine="", identity=disk)
        for n, disk in enumerate(disks)
    ]
    heard = {card.name: card for card in cards[:2]}
    assert identity_by_seeds(disks[1], cards[0], heard, False) is None
    identity = identity_by_seeds(disks[1], cards[0], heard | {"m2": cards[2]}, False)
    assert [bool(why_foreign(card, identity)) for card in cards] == [False, True, False]
