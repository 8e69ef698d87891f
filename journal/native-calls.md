# A usual put or get in one native call

**Problem.** With no disk in its way, the whole job's step took as long as YAC's, and twice a bare probe's. Most of the difference was Python
that ran for every rank and call. With 30 ranks on a core a bytecode costs about 85 ns, since the caches are cold ([the usual get](the-usual-get.md)).

**Decision.** After Python has served a put or a get, it makes a *plan*, by which C makes the next ones. The messages, the shared words and the
promises are the same, byte for byte, so no model of the protocol changed. `UsualGet`, the shortcut in Python, is deleted.

## What it gains

The whole job under `recover = "together"`, with 977 ranks on 32 idle cores. The two commits took turns. Times are in ms for a step.
The later one also has horizons in place of digests.

| Case | Measure | Before | After |
| --- | --- | --- | --- |
| Bundles, 16 ranks to a broker | Step | 67.4, 64.3, 63.5 | 53.4, 52.4, 54.5 |
| | Ranks' processor time | 1194, 1174, 1108 | 845, 830, 813 |
| | Native calls, of about 2,880 | 0 | 2836, 2834, 2820 |
| The same with `--accept`, outside a job | Step | Not timed | 51.5, 49.5, 50.1 |
| **Packets, 128 ranks to a broker** | Step | 80.9, 81.1, 78.8 | **375, 450, 411** |
| | Brokers' processor time | 722, 775, 717 | 2105, 1878, 1646 |

The slow step with packets [is mended](#gets-that-gave-up-on-their-packets).

Each part alone was measured on an eighth of the job, on four cores of a busy host. So these are the ranks' processor times, and not steps.

| Ranks' calls | Bundles | Packets |
| --- | --- | --- |
| 0.7.0, with `UsualGet` | 143, 131 | 225, 202 |
| All general, with no `UsualGet` | 171, 151 | |
| Native puts, general gets | 153, 155 | |
| Native gets, general puts | 123, 117 | |
| Both native | 85, 80 | 116, 104 |

Either kind alone gains far less than half. A call that Python serves brings its code back into the cache, and revokes and grants the plans.
For the same reason a get that no plan serves costs about 0.1 ms more than `UsualGet` did.

## Gets that gave up on their packets

With packets and 128 ranks to a broker, the job ran at about 90 ms a step for 30 to 50 steps, and then fell to 600 for good.

1. With native gets, more puts wait for credit. They do so most at the steps that the viewer reads, which the brokers serve.
2. Sooner or later a put waits over 0.5 s. Its readers then give up on their packets, and ask the holders.
3. For one such get, the brokers make the bundles of its whole shard, in Python. That doubles their work, and credit comes later still.
4. So the next step's gets give up too.

One run each, of 48 steps, with counters in the ranks:

| Case | Step, ms | Gets that ask the holders, in a late step | Brokers' processor time, ms |
| --- | --- | --- | --- |
| No plans | 94 | 0 | 835 |
| Native puts only | 94 | 0 | 825 |
| Native gets only | 169 | Up to 135 | 1013 |
| Both | 310 | Up to 281 | 1769 |
| Both, with a patience of 10 s | 110 | The viewer's only | 759 |

TCP had no timeouts and no memory pressure. The same circle was open to Python's gets, which were only too slow to enter it.

**Decision.** The patience grows with the run's largest component, from 0.5 s at 64 ranks to 2 s at 256. The waits within the circle averaged 0.5 to 1.1 s.
In large runs with packets, a wait is therefore named up to 1.5 s later, and a get needs a timeout of up to 4 s to be native.

| Three runs each, in turn | Before the plans | Plans, and the longer patience |
| --- | --- | --- |
| Step, ms | 106, 92, 93 | 115, 108, 116 |
| Ranks' processor time, ms | 2086, 1916, 1961 | 1506, 1336, 1401 |

A run of 150 steps took 103 ms a step. **So this case was still about a fifth slower than before the plans**, although the ranks worked less. [The cause was the folds](packets-on-large-nodes.md). About 270 puts a step wait for credit.
That is not all of it: with `max_behind = 64` for the viewer, the step took 100 and 104, against 107 and 109. No broker's main thread was busy for more than 27% of the time.
Bundles took 69 in one run, so with 30 ranks on a core the planner is right to choose them.

| Other option | Verdict |
| --- | --- |
| No plans for gets of packets | 94 ms here, where 30 ranks share a core. But it leaves the circle open, and slows each get of a rank that has its own core |
| 2 s for every run | Small runs would name their waits later, for nothing |
| A patience that each rank learns from its own needless requests | One rank's request costs a whole shard's bundles, so all would have to learn first |
| The holders report the wait, but make no bundle until a packet is known to be lost | The whole cure, and not built. They learn who is late from the same pulls |

## Who has the rank's state

| Option | Verdict |
| --- | --- |
| C reads and writes Python's objects | No. It touches as many cache lines as Python does, and each new rule in Python would need one in C |
| Drop a plan at each event that could outdate it | No. A forgotten event would give a wrong answer |
| **Whatever takes the link's lock revokes all plans, and grants them again** | Built. Each grant asks `is_usual` anew. It costs a call that Python serves a loop over the rank's plans |

The brokers' [grants](../src/gridlink/wire/lines.py) follow the same rule.

## Where C stops

C has no error paths of its own. It *declines*, and that must be possible anywhere:

- It queues its frames in the channel's own list, so whatever a full socket has left is Python's to send.
- It expects one frame from each socket, and compares the bytes. Anything else stays in its buffer, and Python reads it from there.
- Any news from the near holder, or a new caller, ends the call.
- A get before its note has changed nothing. After the note it is taken back, as after an interrupt.
- A put in flight is *adopted*: Python reads its record from the slot, and waits as for its own. Giving it up and repeating it was simpler, but would
  attach anew for each slow put.

So a new step of a put, such as a wait for a writer thread, needs only a wait that declines when it is late. It belongs between `await_answer` and `commit` in `put.h`.

C calls back for what is rare or the model's own: a new slot, a new frame buffer, frames of several field groups, masked or strided `out`, `keep` and `deliver`.
The prototype left all those calls to Python, and so every call from C or Fortran.

## Signals

Holding handlers back costs 64 look-ups and four system calls for each call. A native call is a subscript, after which Python runs no handler, so it holds none.
It runs them itself: before it sleeps, before the note, and just before it returns. The prototype lacked the last of those. A signal that came while the
note was being sent would then raise in a caller such as `link.get(*arguments)`, with the frame lost and the read made.

A handler that uses the link revokes the plans, and C then declines.

## The simulator

The simulator runs the same C. A rank's `system` replaces its clock, `poll`, `recv` and the futex, and is called between accesses to shared memory, so that
a rank can be stopped there. C cannot be patched, so the tests undo a rule from those calls: they reopen a closed word just before its swap, or show an old tag again.

One such test first found no breach without the second look at the tag. The news of the neighbour's restart had ended the get first. The test now hides that news.

## What failed

| Trial | Result |
| --- | --- |
| Know `out` by its addresses, as `OutForms` does | A model that allocates its arrays anew never built in place. C now checks each array's form, and sorts their extents |
| Plan only packets that the put's pass makes | Between equal grids the packet is the piece itself, so no put was native |
| Lend a lane under TLS as soon as it is dialled | C read the handshake's answer, and nobody sent the next flight. The holders served every read |
| Wait for a lane only after it has announced the read | The first packet was then never looked for |

The prototype's other trials, on the quarter job or the critical path, in ms:

| Trial | Result |
| --- | --- |
| Packets travel before the commit, and count after it | Path 14.9 for 15.5, `small` 3.29 for 3.34 |
| Huge pages for slots | Quarter job 38.4 for 30.0 |
| A native thread carries `put(wait=False)` | Quarter job 32.4 for 30.0. Lagged coupling 8.9 for 10.1 |

## The parts of a merge

Once plain gets were native, merges were the case left furthest behind. A merge of three parts took the ranks 2.7 times the processor time of three plain gets, and 8 to 14% more than in 0.7.0.

Python had always made each part's read but the last as it came, receipt and all, and held its frame. A native get does just that. So plans now read those parts, before Python takes its turn
for the last. The same serves a get of all members. The messages are those that Python sent, so no model changed.

- A plan reads a part only at the merge's own next time. Otherwise a wrong call after a get that was broken off would pass over a read that is still held.
- Far is not told to [expect](reads-that-far-expects.md) these reads. That would put one part's next read in doubt while another's last is unmade, which no model covers.
- A get with a timeout is left to Python, since each part could use up its own patience.

These are `benchmarks.combining` on a quarter of the ranks, in two sittings with 0.7.0 in turns. The host disturbed the first.

| The ranks' processor time, ms | Merged | Its parts as three inputs | Ratio | 0.7.0, merged |
| --- | --- | --- | --- | --- |
| Before | 914, 777 | 329, 294 | 2.78, 2.64 | 826, 803, 718 |
| After | 499, 497, 449 | 231, 221, 198 | 2.16, 2.25, 2.27 | 496, 518, 481 |

So it gains a sixth, and a merge costs the ranks no more than in 0.7.0. Its wall time was 54, 47 and 38 ms against 41, 47 and 38, and only the last pair had a quiet host.
The rest is the last part's get in Python, the merging, and a call back to Python to build each part.

The simulator has no merges. It drives the same C through whole inputs, and `tests.chaos.combinations` checks merges under kills.

## Left to Python

- Fields with `valid`. Puts that do not wait, waits for credit and long packets have [since moved to C](puts-in-flight.md).
- A merge's last part, `between`, months, frames that are built ahead, and lanes that share a connection.
