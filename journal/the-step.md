# Rebuilding the step

## The problem

With no idle time between steps, the whole Halvard job cost 0.3.0 about 70 ms a step and YAC 58 to 69.
The demo had hidden that, because its models slept. A bare probe did the same job, with two copies, in
30 ms. So [the earlier conclusion](exchange-speed.md), that half of YAC's time is out of reach, was not
a fact about the hardware. The aim was 0.6 of YAC's time at worst.

**It was missed.** [The figures](step-figures.md) say by how much. This entry says what was built, what
each change gained, and where the rest of the time is.

## What was built

A put used to make three hops, through two brokers' interpreters. Now the far holder answers the rank,
and the rank commits at the near holder by a compare-and-swap in shared memory. Bundles land in memory
that a machine's ranks share, and a usual get sends nothing. The rules are in
[the protocol's page](../protocol/README.md). Its model found six faults in the first draft, which
reasoning had not.

The probe suggested eight ideas.

| Idea | Outcome |
| --- | --- |
| 1. One pass on the rank's core: copy, hash and regrid | Kept, where a rank's rows halve what its broker reads |
| 2. The far holder answers the rank | Kept |
| 3. One wake-up: bundles in shared memory | Kept |
| 4. Holders read in parallel | Kept for bodies from 128 kB, [on threads without the GIL](#a-core-for-each-rank) |
| 5. `sendfile` from the slot | Kept, from 128 kB |
| 6. Uncached stores | Kept, from 256 kB |
| 7. Fold once | Lost: see below |
| 8. Brokers' threads use idle cores | Kept for long folds and bundles. Large frames are [built ahead](#a-core-for-each-rank), but by the rank's own thread |

Ideas 1, 2, 3, 5 and 6 are measured one at a time with [the figures](step-figures.md). Only idea 3 gained
more than those runs' noise, so the other four are kept on the probe's evidence, not on the product's.

## How the rest was measured

The runs below are of a quarter of the job (245 ranks, 16 brokers, a quarter of the cells) on virtual
machines with 8 AMD EPYC cores, variants in turns. One machine differed from the next by up to 40%, and
from minute to minute by 10%. So a gain under 2% is a guess, and only figures of one machine compare.

On one such machine the first draft took 46 ms a step, 0.3.0 took 48, and the probe 20.7. We had
expected the draft to land near 30. **Taking a hop out gained almost nothing by itself,** because the
work that left the brokers arrived in the ranks, where it runs with colder caches.

## Where the time is

A sampler in C read the interpreter's frames on each timer signal. One written in Python had misled us,
since it runs only between bytecodes. Of 350 ms of processor time a step:

| | Share |
| --- | --- |
| The benchmark's own filling and checking | 12% |
| Kernels: writing pieces, packing, folding, finishing frames | 12% |
| Sockets: sending, and receiving with the digest | 20% |
| Sleeping and waking | 8% |
| The ranks' interpreters | 23% |
| The brokers' interpreters | 25% |

The first four rows are the roofline of this design, and the probe is at it: 166 ms. The last two are
flat. Apart from making arrays over shared memory, no function has 2%. A rank's put and get are about 50
calls, and take some 300 µs. Each wake-up touches 1,000 to 2,500 cache lines on 270 to 520 pages, and with
30 processes on a core all of them are cold.

To reach the aim, five sixths of the interpreters' share would have to go. That means the usual put, get
and hold in C, with their decisions: a second copy of the protocol, which the simulator could not drive.
We chose not to have one.

## What was tried then

| Change | Alone | Kept |
| --- | --- | --- |
| Threads share only the connections that carry long bodies | See the next table | Yes |
| Short folds run in the broker's turn, and answers go out before deferred work | Brokers 122 → 110 ms of processor time; the step 37.4 → 36.3 | Yes |
| Arrays over shared memory are made in C | The step 37.8 → 37.4. The profile had promised 3%: the misses moved to the next user of numpy | Yes |
| Slots have room for rows from the start | The ocean's page faults halved, and the worst of 80 exchanges went from 84–102 to 63 ms | Yes |
| `SO_RCVLOWAT` while a body is coming | Nothing on loopback. It is for real networks, and was not measured alone there | Yes |
| `__slots__` on 32 classes of the path | 1%, within the noise | No |
| Brokers at a lower priority, to find more messages at each wake-up | From 8% better to 14% worse, by machine | No |
| [Prefetching the interpreter's working set](paths/prefetch-the-interpreter.patch) at each wake-up | 46.8 → 50.8. Fetching 6,000 lines at once cost more than missing them in turn | No |
| [Fold once](paths/fold-once.patch): the far holder keeps raw pieces | 36.7 → 60. Touching fresh memory for a day's pieces costs far more than folding them | No |

Folding once might draw level in a run of many days, once that memory is reused. But it holds a day's
pieces in place of eight, and every checkpoint would write them.

Threads were our largest wrong guess. The first draft let any of them read any network connection, so each
short message passed the GIL round. Exchange p50, in ms, three runs each:

| | Threads for every connection | No threads |
| --- | --- | --- |
| 3 + 4 ranks with large pieces | 9.1, 9.1, 9.8 | 14.1, 13.4, 14.3 |
| 4 + 4 ranks with small pieces | 2.7, 2.6, 2.0 | 1.8, 1.9, 2.0 |
| 96 + 128 ranks on two brokers | 43, 47, 48 | 27, 36, 32 |

So the second draft moved a connection to the threads only when it carried a megabyte. That remains under TLS. The first
draft is commit `184e196`.

## A core for each rank

With few, large ranks the interpreter hardly matters, and timelines showed other causes. These runs are on 32 EPYC Milan cores,
variants in turns.

**Small pieces waited for one thread.** In `small`, 1.7 to 3 ms passed between a piece's sending and its answer, because far read
sixteen of them in turn. Threads had lost there, but only through the GIL. So the main thread now reads a frame's header, and lends
the socket to a thread in C, which reads and hashes the body and never takes the GIL.

| Exchange p50, ms | Before | Lent |
| --- | --- | --- |
| `small` | 5.56, 5.64 | 3.99, 4.15 |
| `fat` | 24.4, 25.1 | 21.0, 21.4 |

A trace of system calls shows what is left in `small`: five wake-ups of idle virtual cores in a row, at 100 to 200 µs each, and
about 150 µs of far's main thread for each put. YAC makes one hop, and keeps no copy.

**The job of 29 ranks lost more in a few steps than in all the usual ones.** Its median step was 28 to 33 ms, but its mean 31 to 77.

| Stall | Cause | Change | After |
| --- | --- | --- | --- |
| 150 to 340 ms, a few steps after each day's end | A bundle of 138 MB shared a connection with the answer that gives the ice its credit | Totals have their own connection | At most 70 ms |
| 1.4 to 2 s, in two runs of three | Ten ocean ranks' steps passed three quarters of the budget of 2 GiB, and spilt | Fold at once past 60% of the budget | Still in 3 of 8 runs |
| The same | Cursors went at every second read, so the viewer alone kept four steps of 138 MB | A read of over 12 MB of sources is reported by itself | None in the 8 runs of a quiet turn |

The ice then sets the pace. Of its 33 ms, writing the piece and rows takes 6, sending 6.5, hashing packets 1.3, receiving 3.5,
building frames 3.5, the benchmark's own work 9.5, and waiting 4. Two changes take from that:

| The step, ms | In the quiet turn, and after "and" in calm minutes of two starved ones | What the ice gains |
| --- | --- | --- |
| Neither | 36.5, 33.4 | |
| Long packets are made in the slot, and go by `sendfile` | 36.3, 34.3 | Sending 6.7 → 4.8 |
| Frames are built ahead | 35.0, 35.7, and 32.1 | Receiving and building 7.1 → 4.6, but it waits 2.5 longer |
| Both | 32.4, 33.3, and 31.0, 29.3 | |

Neither shows alone, since the ocean's own 20 ms then close the cycle. Together they gave the best figure in five rounds of six, so both
are kept. The probe builds ahead in the broker. A frame is the model's to keep and to change, though, so it cannot lie in memory that a
broker takes back. Sending everything in bundles, which moves the work to brokers' threads as the probe does, took 43 to 47 ms:
packing, sending and landing 16 MB in turn lengthens the cycle by more than it spares the ice.

Packets in the slot stayed there until the next checkpoint, outside the memory budget: 86 MB of pieces held 343 MB. So each route now has a ring of its own,
which [the figures](step-figures.md) include, but which was not timed alone.

The floor of this design is the ice's passes over its bytes with the benchmark's own work, about 24 ms, which is the probe's figure.

## Working models

With a step of 2 s, brokers took three times the processor time of the back-to-back job. A third of all coupling went on surveys: a run of up to 16
brokers was surveyed four times a second whenever a daily reader waited, however many ranks it had, and the timeline asked for
300 ranks a second. Now size counts ranks too, the timeline asks for 100, and a tick skips inputs that cannot have moved. At a third of Halvard,
the brokers went from 840 to 540 ms a step, and surveys from 20% of the samples to 3%. The later run was the longer one, which flatters the first figure.

Through the first day, a consumer's checkpoint keeps every piece, so every put writes fresh memory. That takes 450 µs for an ocean piece at near
and 300 at far, against 39 for used memory. `MADV_POPULATE_WRITE` saves 10 to 25% of that. Huge pages save nearly all or cost five times
as much, by whether the host has backed them yet. Neither is used.

## The roofline at 977 ranks

A load that misses every cache takes 640 ns on these virtual machines, and 360 in huge pages, so most of it is the walk of two page tables.
For one put and its gets, a rank runs 3,000 of our bytecodes and the brokers 7,000, at 115 and 50 ns each.

| Tried on the quarter job, six runs each | Ranks' processor time | Brokers' | Step |
| --- | --- | --- | --- |
| Every heap collapsed into huge pages | −2% | −3% | Within the noise |
| Brokers nap 6 ms before each look: a third of the wake-ups | 0 | −15% | Unchanged |
| Ranks under `SCHED_BATCH` | +1% | +2% | Unchanged |

So it is not the number of wake-ups that costs, but each rank's own objects, at both holders and in the rank, which are cold once a step
whatever the order. That is why we did not build a doorbell only for the ranks that a bundle waits for.

To bound what fewer bytecodes could give, [a probe](paths/fused-put-and-get.patch) writes the rank's usual put and get out in one function each, with a
third of the bytecodes and none of the care for interrupts, failovers or timing. On a busy host the quarter job went from 49.3, 52.3 and 49.8 ms to
42.1, 44.7 and 43.8. Measured against the brokers' processor time in the same run, which takes out the host's drift, the ranks' fell by 10%: by 5% for the
put alone and 5% for the get. So it is worth 6 to 14% of the step before it is made safe. That would bring 0.95 of YAC's time to 0.82 at best, for a second copy of
the rank's half of the protocol. It is not kept.

## Not tried

- Cursors at every step rather than every second one. A rank would keep one slot fewer, and the 3.5% of puts
  that ask for credit would not, for twice the messages between brokers.
