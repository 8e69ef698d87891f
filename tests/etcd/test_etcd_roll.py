from itertools import permutations

import pytest

from gridlink.cluster.store.embedded_etcd.bootstrap import (
    PATIENCE,
    Answer,
    Mark,
    Move,
    decide,
    may_open,
    why_not_found,
)

FORM, RESUME, WAIT = Move.FORM, Move.RESUME, Move.WAIT
EMPTY, ABSENT = None, "absent"


def disk(revision, history="h"):
    return Mark(history, revision)


@pytest.mark.parametrize(
    ("disks", "at_once", "after_patience"),
    [
        ([EMPTY, EMPTY, EMPTY], [FORM, FORM, FORM], [FORM, FORM, FORM]),
        ([EMPTY, EMPTY, ABSENT], [WAIT, WAIT], [WAIT, WAIT]),
        ([EMPTY, EMPTY, disk(9)], [WAIT, WAIT, WAIT], [WAIT, WAIT, WAIT]),
        ([EMPTY, disk(5), disk(9)], [WAIT, RESUME, RESUME], [WAIT, RESUME, RESUME]),
        ([disk(2), disk(5), disk(9)], [WAIT, RESUME, RESUME], [RESUME, RESUME, RESUME]),
        ([disk(2), disk(5), ABSENT], [WAIT, WAIT], [RESUME, RESUME]),
        ([disk(99, "other"), disk(5), disk(9)], [WAIT, RESUME, RESUME], [WAIT, RESUME, RESUME]),
        ([EMPTY, disk(9), ABSENT], [WAIT, WAIT], [WAIT, WAIT]),
    ],
)
def test_who_starts_without_a_quorum(disks, at_once, after_patience):
    for places in permutations(range(3)):
        roll = [
            Answer(place, has_log=mark is not EMPTY, mark=mark)
            for place, mark in zip(places, disks, strict=True)
            if mark is not ABSENT
        ]
        for waited, moves in ((0, at_once), (PATIENCE, after_patience)):
            assert [decide(me, [s for s in roll if s != me], waited) for me in roll] == moves


def test_a_member_does_not_slip_back_in_while_the_others_elect():
    others = [Answer(index, True, True, disk(5)) for index in (1, 2)]
    assert decide(Answer(0, False, True, disk(6)), others, 0) is WAIT


def test_a_cluster_that_crashed_while_forming_forms_again():
    assert decide(Answer(0), [Answer(1), Answer(2, has_log=True)], 0) is FORM


def test_the_store_stays_shut_while_a_member_runs_that_no_other_has_agreed_with():
    sound = [Answer(index, True, True, disk(5), trusted=True) for index in (0, 1)]
    assert may_open([*sound, Answer(2, False, True, disk(5))])
    assert not may_open([*sound, Answer(2, True, True, disk(5))])
    assert not may_open([sound[0], Answer(2, False, True, disk(5))])


def test_a_seed_does_not_recover_alone_while_another_may_have_more_than_its_mark_says():
    me = Answer(0, has_log=True, mark=Mark("one", 9))
    behind, empty, seeds = Answer(1, has_log=True, mark=Mark("one", 8)), Answer(2), "abc"
    assert "the seed b has records too" in why_not_found(me, [behind, empty], seeds)
    assert why_not_found(me, [Answer(1), empty], seeds) == ""
