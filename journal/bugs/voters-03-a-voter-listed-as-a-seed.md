# Voters that were then listed as seeds could not vote

`voters/03`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** Two seeds were drained, and the next job listed their successors. It never had a coordinator.

**Cause.** A voter that was a seed was looked for at its seat's place in `--seeds`, and not at its own.

**Fix.** A seat that is held by disk comes first, and its voter says where it is in each job.

**Cost.** None known.

**Test.** `test_voters_may_be_listed_as_seeds_in_other_places_than_their_seats`, in
tests/launch/test_seats_change_hands.py.
