# A voter that is lost while a sound one's seat changes hands takes the quorum with it

`voters/20`

**Found by** the review (by a model) of the design for moving seats.

**How it showed.** During a drain or a spread, two members vote for some seconds. If one is lost then, checkpoints,
joins and failovers wait until it is back, or until `recover`. No step is lost.

**Cause.** The old voter stops before the new one has caught up.

**It is open.** No fix was tried. It needs a fourth member, and the roll call and `recover` reason about three. A job's
ranks start only after its first moves.

**Test.** `test_a_voter_may_be_lost_while_a_sound_ones_seat_changes_hands`, in tests/known_issues/test_voters.py.
