# In a run that rewinds by itself, nothing after the last cut is final

**The problem.** Three predicates asked whether a run could go back, and `replay = "rewind"` satisfied only one. Copies
were dropped, detaches became final and guests were ended, though a rewind could still pass them. Independent testers
(models) showed runs that could only start again from 0 (`cuts/02`, `03`, `06`), and jobs that gave 0 with two histories
mixed (`cuts/04`, `09`, `10`).

**The rule** is the title, for `recover = "together"` and `replay = "rewind"` alike.

1. Such a model never replays alone. A rewind follows from who crashed, and counts as a restart.
2. Its rank joins again only after an orderly close or a rewind.
3. No copy for a coming cut is dropped. A rank with as many as `plan` counts waits, and the wait names the model that the
   next cut lacks.
4. A detach takes effect at the rank's own checkpoint. A rewind undoes it until a cut has passed its last read.
5. A rewind keeps guests.

If the awaited model has closed, no cut can follow. The survey that finds this has it recorded, and the holders then stop
copying and hold nobody. That model then joins again only after a rewind.

| Other option | Verdict |
| --- | --- |
| Keep every copy | Tried first. The scripts held, and storage had no bound |
| At the bound, skip the newest copies, and pass over those times | No. The coordinator would have to know before each cut, and a job's end might be no cut |
| Wait only after 64 more copies, as many as 0.6.0 kept | Only after a detach, as the manual had said, since `plan` does not count those. Without that, an older test's model waited for ever |
| Learn from the supervisor that a model has ended | No. Models that are started by hand have none |
| Let each shard that skipped a copy refuse models | Tried. Its test failed, since a model may join at another shard |
| Leave a detach pending until the cut | No. A model that restarts alone would lose it |

**Cost.** Each crash of a `"rewind"` model rewinds the run, even where its replay would have been exact. So does a job that
ends past a cut. A model that leaves out many checkpoints
that are due may now meet `Deadlock`, which names it. A guest that does not return holds its producers for `lost`.

The coordinator's list of a component's checkpoints grows with its lead, by a few bytes for each. Only a model that
nothing holds back makes it long.

**Checked by** `protocol/pending.m`, `tests/runs/test_nothing_after_the_cut_is_final.py` and
`tests/launch/test_rewinds_of_a_job.py`.

**What failed.** Once a `"rewind"` model's `DataLost` led straight to a rewind, the loss of both holders ended the job: only
`together` might rewind a lost shard. A tester's checker of clients' records showed that on a new seed, and so did `cuts21/11`. Now both may.
