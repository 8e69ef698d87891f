# A voter that is lost while a sound one's seat changes hands takes the quorum with it

`voters/20`

**Found by** the review (by a model) of the design for moving seats.

**How it showed.** During a drain or a spread, two members vote for some seconds. If one is lost then, checkpoints,
joins and failovers wait until it is back, or until `recover`. No step is lost.

**Cause.** The old voter stops before the new one has caught up. A job's ranks start only after its first moves.

**It is open.** The fix is a fourth member, and only etcd's part of it has been tried. Four plain members of etcd 3.4.23 went through
[its documented steps](https://etcd.io/docs/v3.4/op-guide/runtime-configuration): add a learner, start it, promote it, remove the old voter. After each, in a
run of its own, a voter that stays was killed, and a write went through within 2.2 s. So etcd would do. Gridlink's part was not built:

- A member's address is its seat's number, and the seating is part of its certificate. Leaver and newcomer would need two addresses for one
  seat, and members of two seatings would have to meet, which is the flaw `seatings_meet` in `protocol/seats.m`.
- A power cut in mid-move would leave four disks, and the roll call and `recover` reason about three.
- A newcomer could vote though one of those that stay has not heard of it. The fixes of [voters/16](voters-16-a-leftover-voter-undid-a-restore.md)
  and [voters/21](voters-21-two-leftover-voters-undid-a-restore.md) rest on the opposite.

Each of those guards against a lost record, where this bug costs a wait.

**Test.** `test_a_voter_may_be_lost_while_a_sound_ones_seat_changes_hands`, in tests/known_issues/test_voters.py.
