"""Which seats `recover` gives away, and which copies of the records it takes for the last."""

import pytest

from gridlink import ConfigError
from gridlink.cluster.recovery.lost_seats import heirs
from gridlink.cluster.recovery.rebuilding import Rebuilding
from gridlink.wire.identity import Identity
from gridlink.wire.messages import KeptRecords
from gridlink.wire.records import ComponentRecord, Holder, Placement, RunRecord
from gridlink.wire.seating import Attendee, Seating, Voter
from tests.support.stories import pair

RUN = Identity("run")


def broker(index, disk="old", has_records=False):
    voter = Voter(f"{disk}{index}", f"m{index}", index if index < 3 else None)
    return Attendee(voter, RUN, has_records)


MOVED = Seating().giving({1: broker(3).voter, 2: broker(4).voter}, "run")
RACK = [broker(0, has_records=True), broker(1), broker(2)]


@pytest.mark.parametrize("others", [[], [broker(3, "new")], [broker(4, "new"), broker(5)]])
def test_a_silent_voter_keeps_its_seat(others):
    with pytest.raises(ConfigError, match="may only be cut off"):
        heirs(MOVED, RACK + others, ["m0"])


def test_voters_that_have_come_with_other_disks_lose_theirs():
    assert heirs(MOVED, [*RACK, broker(3, "new"), broker(4, "new")], ["m0"]) == {1: None, 2: None}


def test_so_does_a_seed_whose_seat_was_its_old_disks():
    seating = MOVED.giving({0: broker(0).voter}, "run")
    present = [broker(0, "new"), *RACK[1:], broker(3, "new"), broker(4, has_records=True)]
    assert heirs(seating, present, ["m4"]) == {0: None, 1: None}
    with pytest.raises(ConfigError, match="m4 has kept its disk"):
        heirs(seating, present, ["m1"])


def test_no_seat_moves_while_two_voters_have_their_records():
    assert not heirs(MOVED, [*RACK, broker(3, "new"), broker(4, has_records=True)], ["m0"])


def test_one_shard_that_cannot_have_moved_does_not_vouch_for_another(start_run):
    spec = start_run(pair(ocean={"ranks": 2}), up=False).spec
    placements = {
        names[0]: Placement(
            shard=names[0], generation=1, complete=tuple(Holder(n, 1, "", n) for n in names)
        )
        for names in ("ab", "cd")
    }
    components = dict.fromkeys(spec.components, ComponentRecord())
    ranks = [("ocean", 0, 1, "a"), ("ocean", 1, 1, "c")]
    rebuilding = Rebuilding(spec, {})
    kept = KeptRecords((1,), RunRecord(identity=RUN), components, placements, {}, ranks)
    rebuilding.add(kept, [], None)
    assert rebuilding.unwitnessed("abc") == {"ocean": 0}
    assert not rebuilding.unwitnessed("abcd")
