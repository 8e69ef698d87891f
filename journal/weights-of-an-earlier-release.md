# What a resumed run does when its weights or grids were wrong

The fixes of `values/02`, `03`, `06`, `07`, `10`, `12`, `14`, `16`, `reports/11`, `12` and `clients1/08` change stored plans.
Those of `values/08`, `09` and `11` change a few grids.

**Plans.** A plan's name now ends in the revision of the weights, so a resumed run makes each plan again, and its brokers
log that. One get always uses one plan. Edits still look at the old plan to learn which pieces were kept.

- Keeping the old plans would go on with wrong values.
- Renaming only for the affected settings would spare most runs the planning. But `values/16` depends on how the ranks
  gave their grids, which the name cannot know. Plans that were right come out with the same weights anyway, apart from
  the last bits of second order.
- Refusing a run whose ranks stopped at different reads would keep old and new apart across ranks too. It would also shut
  many runs with right weights out.

**Which plan a job went by, in 0.5.0.** Producers kept steps only for the old plan, and some ranks may have made a read that others have
not. So each consumer shard makes today's plan, asks its producers what they keep, and reports. The coordinator then stores one
verdict for the input and the job. It keeps the old weights if any read would lack cells, or if the plans differ and a read is
half made or must be replayed exactly. The shards then subscribe for both plans, so that a later job can replace them. That verdict is final.

- Each shard choosing for itself was the first fix of `values2/01`. It mixed both in every read.
- Changing over at a read, within the job, would shorten the time on wrong weights. But a shard's ranks are at different reads,
  and may go back to a checkpoint, so every part of the read path would need two plans at once. It was not built.
- Having the launcher choose does not serve machines that share no folder.
- Failing the saved reads would lose them.

The choice was tried by hand on folders that 0.4.0 wrote: the coordinator killed at three moments of the first job, every broker
killed before and between its reads, a rewind and a branch while the old weights were kept, a rewind after they were replaced, and
the last three with a merge. No read was lost or had both. A consumer whose checkpoint is still among 0.4.0's steps keeps them
for a further job. For a shard that 0.4.0 never planned, see `stored/03`.

**The changeover.** That choice had two faults. A chain whose jobs never end at a checkpoint kept wrong weights for good
(`edits10/04`). And it knew only "0.4.0's" and "today's", while the next release corrected the weights again, for edges in single
precision. So the option above that was not built now is. Each shard reports the first read that none of its ranks has made and whose
cells were kept, and the coordinator stores the latest. The stored plan serves the reads before it, and today's the rest. The record
has one read for each revision, so a replay may pass through three plans. `protocol/changeover.m` is the model.

- *Who waits.* A component's record notes the revision under which it was sealed. If that is today's, nobody reports. Otherwise every shard does,
  with or without a stored plan. Having all runs report would have made each new run's first read wait for the slowest shard's plan.
- *Two plans at once* cost less than was feared. Old reads need no speed, so they get no board, packets or rows made at the put: near
  delivers each. A rank has one plan at a time, and asks for another as in its first get. Pulls name their plan in the
  field that names the input, so no message of a usual step changed.
- *Reads that may have been made.* A rank that did not close counts as having made one more. After a crash it counts as having made all that
  its producers had put. Erring late costs a read or two on the old weights; erring early would break an exact replay.
- *A rewind* lowers the changeover to the cut, as a function of the stored record. A second vote would have given the same read, with more states.
- *A map that a new run would refuse* was excused for good. Now it serves the old reads, and the gets from the changeover on are refused. The
  refusal is part of the agreement: had only the shard that saw the fault refused, the others would have half made a read, and the edit that
  mends the map would have been refused for that. A grid that 0.4.0 took is still excused, since no edit can change a grid.
- *A wrong guess.* A shard whose new plan was marked as unchanged at first used it for the old reads too. But a shard with no old plan marks it
  so as well, and 0.4.0 may store one later. Going back and forth by hand gave one read both weights, and the shortcut went.

The old plan stays loaded, and producers keep steps for both, until the next edit. Dropping it would change a subscription within a producer's
epoch, and a rewind could need it again. So an input whose weights changed holds two plans in memory. One whose weights did not holds one.

One case stays unknown. After a power cut under 0.4.0, nothing says how far a consumer without checkpoints had read. Its changeover comes
after the puts that the disks still have.

**What an independent test of the changeover found.** It made runs with the real 0.4.0 and 0.5.0, on single-precision sources, and compared
each later frame bit for bit with unbroken runs of both releases. There were about 60 random stories, over twelve kinds of input, with power cuts,
kills, rewinds, branches, edits and separate folders on etcd.

| Find | Cause | Now |
| --- | --- | --- |
| `changeover/05`: a merge gave its last old frame for the rest of the job | It kept its parts' first assemblers | It follows them |
| `changeover/07`: an archiver never ended | One rank had sources only by slivers. Its gets stopped waiting, while `has_sources` stayed true | That counts only this plan and later ones |
| `changeover/01`: `up` on a live run of 0.5.0 raised its format and hung. Then only the new `down` opened it, which ended it unsaved | Nothing compared protocols | A broker's card has its protocol. Both refuse |
| `changeover/06`: gets asked for a job of 0.5.0, which could no longer open the folder | The launcher did not judge ranks that a power cut had taken, and `rewind` did not judge at all | Both refuse first, and assume the worst of such ranks |
| The same with separate folders: 0.5.0's coordinator crashed | It could not decode an empty `verdict`. It would also take newer plans for 0.4.0's | Both are stored as it reads them. Other inputs may have changed over by then, so the refusal now advises a rewind first |
| `changeover/04`: with no stored plan at all, a half-made read gets both weights | Nothing says whether they differ | Refused, unless they are known not to |
| `changeover/08`: without a shared folder, a refused map cannot be mended | That is an edit | Open. The folder keeps its format |
| `changeover/09`: a merge's parts change over at different reads | Each is agreed by itself | They are agreed together |

*No stored plan.* The launcher refuses if a read is half made or must be replayed exactly, and the weights of the ranks' last cells differ
from those with `rounding=0`. So a run whose weights are unchanged goes on. The advice, one more job of 0.5.0, was followed with that release
for a plain input, a budget and a merge, and no read had both weights.

- Serving the old reads by a plan with `rounding=0` would need no refusal. But a shard with no plan cannot tell a run of 0.5.0 from one
  of 0.4.0, and the plan would have to match to the bit, where a refusal needs only a difference.
- The comparison cannot see a map's corrections, nor those that 0.5.0 made of 0.4.0. That would take a copy of each release's planner.
  After a power cut that took the reader's cells, there is nothing to compare. These were at first let through, so as not to stop runs whose
  weights are unchanged. That left a wrong answer, where a needless refusal costs one job with the earlier release. They are now refused.
- A wrong guess: that a carryover says which reads are finished. One of 0.5.0 does not, so a run whose ranks had all closed at one read was refused.
  It now goes by `has_closed`, as the check of 0.4.0's carryovers does.

*Merges.* Letting the first part that is agreed set the read for the others would make no part wait. But a rank with sources only in another part
may be further on, and another part's cells may be kept only from later. So all parts report first. To the model a part is one more reporter,
and the fault was its flaw `choose_alone`. A shard that lacks one part's plan has finished no get, so its reads of the others do not count.

*A race.* One run of the merge's test changed over at t=6, where all others had t=5. After a crash a rank counts as having read all that
was put, and producers answered that question with their next put *at the time of asking*. The test's put of t=4 had come first. A rank's close
and its checkpoint could move the read in the same way. Holding the planner back until two puts had returned showed it every time.

- Holding puts until the agreement would deadlock a consumer that joins late.
- Noting the state at each job's start would still give old weights to the puts of a job in which no consumer joined.
- So a shard notes each rank's next put and read when it first runs under a revision (`inherited`), and reports go by that note. The model had no
  puts, which is why it missed this. Its flaw `counts_new_puts` is the old code.

**Grids.** The run's pieces and the model's restart files belong to the old grid. So the run or recording keeps it and warns
at each join, as one of 0.3.0 does. A grid that the model's own code makes needs `parallels=True` instead, if 0.4.0 guessed that.

**Test.** `tests/runs/test_stored_weights.py`, on a folder that 0.4.0 wrote; `test_weights_of_0_5_0.py` and
`test_weights_kept_by_0_5_0.py` beside it; and `tests/simulator/test_changeover.py` under faults.
