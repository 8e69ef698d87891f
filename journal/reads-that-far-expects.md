# A get with no round trip

**Problem.** Each get asked far to confirm its life, and afterwards told far of its note. That is two sends, a wait and a receive in the rank, two
wake-ups of far's thread, and two calls for far's Python to take in. With 30 ranks on a core, the wait also costs the rank its caches.

The confirmation does three things. It stops an earlier life, it puts the read on far's record in case near's machine is lost, and it keeps the read within its horizon.

**Decision.** A native put does all three for the gets that follow it. Just before its piece it sends `ExpectReads`, with the next read of each input
that is due by the next put. Far's answer to the put shows that far has that message too. Those gets then send nothing. [Rule 8](../protocol/README.md#gets-release-and-credit) has the details.

## Options

| Option | Verdict |
| --- | --- |
| The prototype's *fence*: a get says nothing to far, up to its horizon | Five checks of `get.m` fail after a failover. Marks would reach to the horizon, so a lost machine would mark up to 64 reads that were never made. A reader without checkpoints would be offered reads that near had released |
| Send the `ConfirmLife` early, with the put | It counts as asking, so far would let the last read go. A model that restarts at its last get could not repeat it |
| Hold each `Noted` back until the next put | Three messages for far's Python in place of one, and a note does not show that its get has returned |
| Let far infer the reads from the put's time | No message at all, but it guesses the model's order of calls |
| **Name the reads in one message before the put** | Built. Far is never more than one read behind, as before, so `next_time` and the marks keep their promises |

It serves every rank that puts and then gets. A rank that only reads, such as the archiver's, keeps its round trip. So does a second get of one input between two puts.

## An earlier life

The first form let a zombie make its one expected read, if its near holder had been frozen and replaced, and no news had reached it. That would have weakened a promise.
The expectation now lasts 0.25 s, and in the first 0.25 s of an epoch far holds back the join of a rank whose read may be expected. A process takes longer than that to start.
Within one epoch nothing waits, since near closes the earlier life's words.

This is the protocol's only use of clocks for safety. A machine whose clock stands still while it is paused is left with the second guard: such a get polls its sockets before its note.

## What it costs

- If a machine is lost between a put and the gets after it, those reads are marked `repeated` though they had not begun. Before, only a get under way was.
- Far hears that the read was made at near's next tick, at the next put, or when Python next serves a call. If near alone dies before any of those, the rank's progress thread tells the new holders.

## Checked

`get.m` holds with expected reads in its three configurations without syncs, and five variants fail. `tests/simulator/test_expected_reads.py` drives the C code through a lost machine, a zombie that hears no news,
and a horizon that is not renewed, each also without its rule.
