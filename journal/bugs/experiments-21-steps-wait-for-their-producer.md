# After an edit, saved steps wait for their producer to join

`experiments/21`

**Found by** an independent tester (a model) of long experiments.

**How it showed.** A reader that was started alone raised `PeerStalled`, naming the producer.

**Cause.** An edit moves every component's steps into carryovers, which only its own ranks' joins bring back.

**Fix.** Not fixed. `check --dir` and the manual now say so. Nothing is lost: a `join` and a `close` of each producer rank is
enough. Joining on their behalf was considered and not built: the launcher's ranks would then have to be closed or lost, and
either tells a reader something untrue about a model that is only slow to start.

Two more ways were worked out on paper, and not built. `up` could join for them and then stop and start the brokers, which makes them
absent. Or an edit could keep the shards of a producer whose ranks stay. Both settle a rank's cells and shard before it has spoken:
a branch could then not have other cells, and under Slurm a rank would be far from its shard for the rest of the run.

The first of those was then built, in 40 lines, for producers whose part of the run file had not changed, and without `--redecompose`.
The tester's script passed. Of the 48 tests of edits that were run before it was given up, one failed because of it: a producer
that joined with other cells was refused at once, and sent to `--redecompose`. Today it may have them after any edit.
It also did nothing for Slurm or a branch, and started the brokers twice. It was not kept. A sound fix needs a provisional member,
which its rank's first join can replace on another shard while readers plan again. That is a change of the protocol.

A reader could also regrid from the carryover's files itself. That would be a second read path, with its own cursors, totals, budgets and
merges, and was not built. What was mended is the error: it now says that the edit is why saved steps need the producer's join.

**Cost.** None.

**Test.** `test_saved_steps_are_read_without_their_producer` in tests/known_issues/test_steps_after_an_edit.py, which is expected to fail.
tests/runs/test_files_of_an_edit.py has the error, and follows its advice.
