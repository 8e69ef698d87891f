# Native puts that do not wait

**Problem.** Production models couple with a lag and `put(wait=False)`, and every OASIS put is made so. Python served those puts. While one was in flight
no plan was granted, so it served the gets after them too. It also served each put that waited for credit, and each with a packet of 300 kB or more.

**Decision.** A put is two halves in C (`client/native/flight.h`). The call writes the piece and lists the put as *flying*. Whichever native call next
hears the holders commits it and sends its packets. A put that waits is the same, followed by a wait for its own landing, so there is one path.

| Question | Answer |
| --- | --- |
| Who lands a put while the model computes? | The progress thread, by one call of C. A native call that leaves puts flying adds the holders' sockets to that thread's `epoll`, and the next call takes them out |
| What if a get must sleep? | It lands all puts first, since its partner may be waiting for them. A futex cannot watch a socket |
| What if anything is unusual? | Python adopts every flying put, as it did a late one. The receipt then waits for the adopted call |
| What does a held put do? | It asks near for credit and waits in C, for up to 0.5 s. Python then cancels that request and makes its own, so waits are named as before |

## Keeping a long piece back

In lagged coupling nobody needs a put in its own step. Yet its caller sent the piece, 3 ms of the critical path's 10, and its gets' confirmations queued behind that.
So if every model reads an output with a lag, a piece of 128 kB or more is *kept* until the rank has made no call for 1 ms, or is about to sleep.
That should help even a rank that is bound to one core, since the step's straggler is seldom the next step's too.

| Other option | Verdict |
| --- | --- |
| A thread in C that owns far's socket | The prototype took the path from 10.1 to 8.9 ms, and the quarter job from 30.0 to 32.4. Each get would share that socket with it, and the simulator could not drive it |
| The progress thread sends at once | It holds the link's lock meanwhile, so the model's next call waits as long as it would have sent |
| Keep back every long piece | A partner that reads without a lag would wait while this rank builds its frames |

## Figures

**No gain on the critical path has been shown.** The one comparison ran on a disturbed host, where even a step with no coupler varied by tens of ms.
These are three runs each of `benchmarks.critical_path --steps 60 --lagged --no-wait --together`. Keeping pieces back was not timed alone.

| ms | 0.7.0 | Now |
| --- | --- | --- |
| Added to the path, p50. On a quiet host 0.7.0 adds about 10 | 22, 24, 18 | 24, 46, 24 |
| Seconds for which the host kept the processors waiting, in that round | 35, 73, 64 | 77, 193, 174 |
| Ranks' processor time | 236, 236, 235 | 205, 207, 248 |

An OASIS model with ten entries made 1,070 of its 1,100 puts natively, and 1,078 gets. With one group its frames are built ahead, so Python serves its gets.

In 273 fresh seeds, in which gets came between a put and its receipt, no promise broke. Python adopted 2,002 puts in flight there, of which 456 were still kept.

## What the change uncovered

- The simulator accepted a consumer's dial with no listener for C to see. Its producers noticed new lanes only because half their puts went by Python. It now has a listener.
- A get that far [expects](reads-that-far-expects.md) sends no note. If its rank's threads then cannot run, and near is lost, the producer gets no credit for that read until the rank's next call.
  A model whose puts do not wait is about to compute, so its gets still send their notes.
- Two mutations found their breaches only by the timing of seed 0. One now holds near's receipts too, and the other reads on until every place in the inbox has been written again.
