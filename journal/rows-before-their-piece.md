# Rows before their piece

Not built. A put saves its whole piece on two holders before any consumer sees its rows.

## The problem

On separate machines, the far copy is most of an exchange. A consumer needs only its rows, which are far smaller than
the piece. Sending them first would take the copy off the consumer's path.

## What it would gain

These are from a probe with no protocol: ocean and atmosphere on 56 one-core machines, medians of three runs.

| | Exchange p50; p99, ms | Overhead on a 0.2 s step; on 2 s |
| --- | --- | --- |
| Two copies, one far holder for each machine | 155; 370 | 61%; 3% |
| The same, rows first | 44; 102 | 39%; 2% |
| Copies spread over four holders, and coded | 76; 102 | 36%; 0% |
| The same, rows first | 58; 111 | 34%; 3% |

The overhead on the 2 s step is good to about 4 points. On one busy host, rows first gained nothing.

## The one safe form that was found

Saving the rows twice cannot bring back the piece. So **save the digest first**: `put(wait=False)` saves the digest alone on both
holders, sends its rows, and then saves the piece. Failovers keep the digest. The receipt, `next_time`, means, guests and later reads
count only whole pieces, and a checkpoint waits for the receipt.

A rank that dies in between, alone or with its machine, must replay. The same bits fill the gap. Other bits must rewind the
run, since the first may be gone.

An earlier form of `protocol/put.m` had this as an option. With two steps, two lives, a crash and a false suspicion, no name
had two versions and no run got stuck. Four variants showed what it needs, and what it cannot keep:

| Variant | Result |
| --- | --- |
| Rows are shown before the digest is saved | A lost machine's replay shows a second version, unnoticed |
| A failover forgets a digest that has no piece | The same |
| `replay = "keep-first"`, so no rewind | Rows were seen, and there is no piece to keep |
| What a consumer has seen must survive one crash | It does not |

## Why not

The last two rows are the price. `keep-first` would have to turn it off. And "nothing that a consumer sees can be lost with one
machine" would weaken to "nothing that it sees can differ later, short of a rewind". Spreading the copies gains nearly as much, and
keeps the promise. The option was taken out of the model, which describes only what is built.

## A trial in the real step

Under `recover = "together"`, a lost rank rewinds the run anyway, so the price may be none. [A patch](paths/rows-first.patch) tries the gain, with no model and no faults. Python makes its puts.

Two machines of 16 ranks share one link. The ocean's copy is 16 times its rows, and needs 79 ms at 700 Mbit/s and 553 at 100. Puts use `wait=False`. Each row is one run.

| | The air has its frames after, ms | The share of the copy's time that they wait for |
| --- | --- | --- |
| As released | 105–120; 662–676 | 1.17–1.21 |
| The rank commits, and then sends its piece at once | 113; 677 | 1.19 |
| The rank commits, and sends its piece only when it awaits the receipt | 30; 233 | 0.43 |

The aim was 0.3, and the roofline is 1/16. The wrong guess was that the order would be enough. One stream of rows shares the link with 16 of pieces, each as large as it, so all end together.
The copy must *wait* for the rows. In the last row it probably still competes, since an ocean rank has its own frame, and so sends its piece, before the air has all its rows.

It was not kept. A rank cannot tell when its shard's rows have gone, so that needs a new signal. The weaker invariant would have to be modelled, and built in C too. And the link carries the same bytes, so it
gains only where the models compute while the copy travels. It was not tried on separate machines.
