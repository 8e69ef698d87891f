# Ensembles

**Problem.** On 0.7.0, ten members with a filter and a mean took a generated run file of 120 lines. One bad member ended the run.
A merge gave a mean of at most 32 members, and no spread. Users of DART, CIME and FATES ask for all three.

**Decision.** A run file's ensemble is expanded into plain components, outputs and inputs when the file is resolved
(`config/ensembles.py`). The reader's ranks stack the members' frames. A lost member is one more entry in the run's record.

## Where the members live

| Option | For | Against | Chosen |
| --- | --- | --- | --- |
| Plain components, `ocean@3` | No message, shard file or protocol model changes. Restarts, rewinds, edits and native calls work as they are | Each member has its own schedule. On ne30 and NEMO's 1° grid that cost the brokers 0.7 s and 57 MB a member | Yes |
| One component whose ranks are dealt to members | One schedule | Checkpoints, restarts and credit are by component, so each would need a second key | No |
| Members as levels of one field | A reader makes one get | All members would have to put in one call | No |

An input of all members has the parts `prior.0`, `prior.1` and so on, as a merge has. Everything that already took an input's
name to end at its first dot needed no change. `InputOfParts` now has the rules that both share: all parts or none, and where a new life begins.

`across` is a key of each part's field, which brokers ignore. So an edit of it makes a version, as an edit of `method` does, with no new code.
The price is that `sst`, its mean and its spread are regridded three times. The reader's ranks do that, and it was not worth a second mechanism.

The spread takes two passes. With values of 1e6 that differ by 1e-3, a sum of squares keeps no digit, and the test has just those.

## A call for all members

One rank put and got 50 members of 24 cells, with synced puts, on a host at load 100. Times are in ms for a call, from three rounds.

| Call | Wall time | The rank's processor time |
| --- | --- | --- |
| A put that waits for each member in turn | 709, 559, 1092 | 21, 24, 23 |
| A put that sends all, and then waits | 25, 27, 28 | 4.3, 5.1, 5.2 |
| A get, which reads them in turn | 494, 414, 652 | 31, 19, 18 |

So a put sends all first. A replay still waits for each member, since one that differs must not give the later members other values.
A get could gain as much by asking for all its confirmations first. That changes what a crash leaves on offer, so it needs the model of reads first.

## Losing a member

The plan called a loss "a rewind and an edit". An edit needs stopped brokers, so each of the three launchers would have had to
stop and start a job in its middle. Instead, `RunRecord.lost_members` is committed with the rewind, and all else follows from reading it:

- The member's couplings get the `last_put` that a detached reader's have. They hold no producer, and keep what the cut needs.
  So a rewind to that cut can bring the member back, with its lagged and half-summed steps.
- Cuts no longer wait for its components, and the policy drops their tasks.
- A reader's cursor for that member has an end, and the frame has the member missing from there on.
- A single component still puts for the member, with every cell masked. Leaving the put out would have needed exceptions in
  checkpoints, vouching and the verdict on exits.

The policy records its decision before the rewind, with no cut yet. Several shares can then count the members that are left, and
the next job's first rewind completes the loss if this job dies in between. Only a user's rewind brings a member back. A supervisor's must
not, or `recover = "together"` would revive it at each crash.

## What went wrong on the way

- **A branch hung.** After an edit, a producer's saved steps can be read only once it has joined again, and a lost member never does.
  The archiver asked that member for its oldest read. It now asks only while the other members' position shows that it needs to.
  An edit is refused while such a read is really owed.
- **A deadlock lost an innocent member.** Every rank that waits gets `Deadlock`, so the first to exit was blamed. It now ends the job.
- **A guest archiver could miss its last read in silence.** At a stop it asked whether all parts of that read were saved, and a lost member's never are.
- **One member's early close ended the archive of all, and the job gave 0.** A reader takes any member's close for the end of its input.
  A rank that closes short of the same rank of another member now fails its member. Comparing with `run.end` was rejected: a run may have none,
  and members that all stop early would be lost one by one.
- `--monthly` with `across` is refused. The month's mean of daily spreads is not the spread of the monthly means, and the totals have no members.

Eight further trials killed a broker, or the whole job, between the decision and a few seconds after the rewind. Every read and file was right.

## Fifty members of 16 ranks

The target was at most 1.2 times the processor time of a member alone. **It is missed: 1.25, 1.31 and 1.39,** down from 1.46, 1.63 and 1.39.
Each set is three runs of `benchmarks.ensemble --steps 96` on 32 otherwise idle cores, with `recover = "together"`. No value was wrong. Times are in ms for a member and step.

| | Alone, at first | One of 50, at first | Alone, now | One of 50, now |
| --- | --- | --- | --- | --- |
| The member's ranks | 7.7, 6.5, 7.2 | 14.0, 13.2, 12.9 | 7.4, 7.1, 6.3 | 11.6, 11.4, 10.7 |
| Brokers | 7.1, 6.0, 7.0 | 7.3, 6.9, 6.6 | 7.3, 6.9, 5.9 | 6.7, 6.9, 6.3 |
| The two shared ranks | Not counted | 0.35, 0.33, 0.33 | Not counted | 0.02, 0.02, 0.02 |
| Share of the members' calls that were native | 1.00 | 0.91 | 1.00 | 1.00 |
| The ranks' own work, which has no coupler in it | | | 11.2, 11.4, 9.7 | 15.3, 15.2, 14.5 |

### The cause that was ours

Two guesses were wrong: that the 9% of calls left C because they came late, and that the get of all members was dear. That get was under 2% of the cost.
One run on a disturbed host then timed every call:

| Call, among 50 members | Native: calls; µs each | In Python: calls; µs each | Alone, all native: µs |
| --- | --- | --- | --- |
| The atmosphere gets the weather | 24,576; 342 | **13,824; 1,481** | 140 |
| The ocean puts | 34,959; 510 | **3,441; 1,380** | 411 |
| The ocean gets | 38,350; 418 | 50; 2,063 | 257 |
| The atmosphere puts | 38,400; 327 | 0 | 214 |
| The weather puts | 0 | 96; 20,909 | 530 |

13,824 calls are 144 ranks in every step. The planner looked at one member's coupling at a time, saw eight partners, and chose packets. So the one weather rank had 400
partners, and took 256 of them. The others asked the holders for each read. The statistics' rank had the same 400 the other way round, which probably explains the ocean's puts.

**Decision.** The limit of 32 partners counts a shared component's lanes over all members (`plan/path_choice.py`). Such couplings get bundles.

| Other option | Verdict |
| --- | --- |
| Count the lanes of all of a rank's couplings | Right in principle, but it would change the choice for runs that are not ensembles, none of which had this trouble |
| Raise the limit of 256 callers | One rank would still send 400 packets in turn. That took 21 ms of each step, with all members waiting |
| [Plans for the parts of a get](native-calls.md#the-parts-of-a-merge) | Built too, and timed with the above. It can save no more than that 2% here |

### The cause that is the host's

What is left is native calls that cost 1.6 times as much. Alone, a rank has a core and warm caches, while one of 802 shares its core with 24 others.
The ranks' own work is the control: the same numpy on the same arrays took **1.37, 1.33 and 1.49** times as long. So coupling slows less than the models do.
On four cores of a busy host, where the member alone has no cores of its own either, six members cost 0.99 times as much each, and on all 32 cores 1.33. Those are single runs.

The benchmark prints both ratios. Binding the member alone to one core would probably meet the target, but only by making the baseline worse.

### The start

A first attempt did not end within 110 s. A profile of 50 members of 2 ranks had 35% of the brokers' samples in `most_cuts`, which the
coordinator worked out again for each component that joined. With that cached, the brokers' time until the first timed step fell from 20 s to 12 s.
With 16 ranks it is still 66 to 87 s, which has not been profiled. Synced puts (`--synced`) have run only at a tiny size.

## Left as it is

A bug that all members share loses one after the other, each with a rewind, until too few are left. Telling that apart from
bad luck would be a guess, so the manual says to rewind once the bug is mended.
