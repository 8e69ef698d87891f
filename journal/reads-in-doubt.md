# A read in doubt is offered again, with a mark

## The problem

A get tells its holders of a read before it returns, or a replaced rank could read on. In 0.5.0 that counted as the return, unless
near saw the process die without its receipt. So `next_time` skipped a read if the rank died with its broker, had no segment, or was
frozen and replaced (`record/14`, `values5/07`). The model showed it too, as the case `receipt_lost`.

## Options

| Rule | Gaps | Duplicates |
| --- | --- | --- |
| A cursor is a receipt (0.5.0) | In those three cases | Rare, and unmarked |
| Repeat the last read after every crash. A rough trial passed the three tests | None | After every crash |
| **Only a receipt passes a read; mark what may come twice** | None | Rare, and marked |

We chose the last, since the promise is "no duplicates", and most crashes are of a model beside a live broker, which knows.

## How the doubt is kept short

- Near's tick sends far one `Receipts` for each input, for all its ranks. It goes into the log, so a synced shard has it on disk.
- `ConfirmLife`, which every get sends anyway, now names its read. Far takes it as the receipt of the get before. Without that,
  two reads could come again (`confirms_no_receipt`).
- It also tells far that this read may be made. Without it, every lost machine would mark a read that nobody had begun.
- A rank with no segment sends its own receipt, within a second, and at `abort`.

## What the models found

- A logged get used to return even if its word was closed. Near then saw no note, and called the read unmade (`returns_unnoted`).
  A get now asks again until it has noted its read.
- Near learnt of a read only from the old life's word, and forgot it when the new life's word took its place. A third life then got it
  unmarked (`join_forgets_offer`). Two lives did not show this.
- Near went on trusting a word after its rank had attached again with no segment.

`take_back.m` grew from 5 to 19 million states. In the simulator, the check of the disk's log found that the two changes of a cursor
that bypass the log were not written.

## What remains

- The mark means "may have". After a power cut of a synced shard, the first unread read is marked, since no disk hears that a get began.
- A power cut of a shard that is in memory takes any number of reads. They [come again, marked](bugs/a-power-cut-forgets-which-reads-were-made.md).
- A rank can die between its get and its use of the frame. `closed_at` lets a consumer that writes files go back one read only after a crash,
  as the archiver now does (`parts9/06`).

## Credit for a read in doubt

A rank with no segment that is killed within a millisecond of its get has sent no receipt. Its successor takes the read back, and
the producer then has one put less of room than under 0.5.0. A script that counted on that put waited for ever.

| Option | Result |
| --- | --- |
| Keep the credit until the read is asked for again ([the patch](paths/credit-for-a-read-in-doubt.patch)) | The script held in 4 of 4 runs, and 250 simulator seeds passed. But `take_back.m` breaks `max_behind` in 14 moves, when the get had truly not returned. Rejected |
| Wake the progress thread as the get ends, so that the receipt leaves at once | From 0 of 5 runs to 3 of 6, at a load of 66 on 32 cores. Kept, since it shortens the doubt |

The same ranks could skip a read. After a get was broken off, the next attachment repeated its unanswered cursor behind the message that
took the read back. That showed once in two runs of the suite. The cursor is now withdrawn.
