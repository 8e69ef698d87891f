# `down` succeeded while a seed had erased its records

`power/02`

**Found by** an independent tester (a model) of power cuts.

**How it showed.** A seed restarted just before `down`. After the loss of another seed's disk, no coordinator was ever
elected.

**Cause.** A restarted seed rejoins etcd with an empty disk. `Stopping` looked only at shards.

**Fix.** `Stopping` waits up to 60 s until each running seed has been seen to vote, and fails with the name of one that
has not.

**Cost.** That wait.

**Test.** `test_a_stop_waits_for_a_seed_to_vote_or_names_it` in `tests/simulator/test_stop_needs_evidence.py`.

**Left as it is.** A seed that is down does not fail the stop. It is the one faulty seed that `docs/etcd.md` allows, and
otherwise no run that had lost a seed could end with 0.
