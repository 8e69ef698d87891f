# Only a detach ends a subscription

Up to 0.5.0, a put that had no room beside a closed consumer ended its subscription. With default settings, a reader closed after
t=10, its producer put on to 110, and in the next job `next_time` was 120. Nothing was logged.

Each fix had made a close count in fewer cases: [not under a supervisor](closes.md), [not after a later join](bugs/a-close-outlived-the-next-join.md),
[not after a power cut](bugs/tools13-11-a-close-outlived-a-power-cut-under-up.md). Testers kept finding another case, because a close has two
meanings, "this job is over" and "I am done", and nothing can tell them apart.

| For that put | Verdict |
| --- | --- |
| Drop the steps, with a warning | No. They were acknowledged |
| Keep them without bound | No. Storage has a bound |
| Drop them once the supervisor has seen a clean exit | No. Every job of a chain ends so |
| Wait without limit | No. A reader that forgot to say so would hang a batch job |
| **Wait for `lost`, and then raise `PeerLost` with the remedy** | Built. `protocol/detach.m` checks it |

`lost` counts from the later of the close and the put, so that the operator always has that long to detach. The cost is that a
reader which stops early must say so, even under `gridlink run`. A close from before a cold start gets `stalled` instead, as a rank that
has yet to join does: with `lost`, a reader that merely started late failed its producer (`failures/12`).

The commonest early stop is a model's, beside a stand-in whose files go on for longer (`reports/16`). So a stand-in ends well on that error
if all its readers have closed, and gets it at once if they have exited. If another reader still wants its steps, the job fails
until the first says that it is done (`connectors/03`): ending there would cut the other's stream short.

## Where a rank's detach is kept

| Option | Verdict |
| --- | --- |
| The first rank's call detaches its component | No. Slower ranks would lose their last reads |
| Nothing happens until the last rank's call | No. A rank that stops long before the others would have no remedy |
| In its shard, beside `closed` | No. A power cut or a join would take it back, and each put would need a confirmation again |
| **In the coordinator's records, for good** | Built. Its cursors then lie beyond every read |

`detach_on_close` ignores a close under an exception, and the coordinator ignores a life that its supervisor is ending. Otherwise a
restart would lose the reads for good. A rank that detaches itself and then crashes still fails its job.

## What remains of a consumer's close

It gives the producer room to end its own job, which can lose nothing, so it need not be fresh. A producer may go on to its next
checkpoint, as before. It may also catch up with the reader whatever the lag. Without that, two programs that end at the same time
failed if `lag` was over `max_behind` × `every`; 0.5.0 dropped those last steps. Such an input's planned storage now counts its lag.
Until the news of a rank's return arrives, a put may still use that room.

A guest's closed rank still holds nobody. That was the last use of `ConfirmCursors`. Ending such a rank for good would split a guest that is
run twice under one name. So its next `attach` waits until its producers have its cursors, by the question that `next_time` asks. That wait
was once rejected for `join`, but `attach` waits for the producers' brokers in any case.

Gone are that message, the record of which put had passed which close, the supervisor's two searches for lost steps, the archiver's
wait for its producers, and the warning that a checkpoint could no longer be resumed from.

## What its tester found

**A detach gave up reads that a restart repeats.** One rank of a model with checkpoints had closed under `detach_on_close`, and the
other was killed in its last step. Both restarted, and the first had `StepReleased`. No job could make those steps, and a reader with no
outputs then passed for finished.

| Option | Verdict |
| --- | --- |
| Refuse `detach` except just after a checkpoint | No. The key is for programs that cannot be changed |
| The client sends it after its next checkpoint | No. Until then it holds its producer at `max_behind`, which can deadlock a pair |
| Wait for the processes' exits | No. A producer would fail beside a reader that is slow to exit |
| **The coordinator keeps the request until the restart time is past the rank's last read, or all ranks have closed** | Built. Meanwhile producers have the room of a close, which is over an interval |

Once every rank has closed, only the later steps are dropped. The reads since its checkpoint stay, so a crash after the close restarts like
any other. At first the supervisor still took such a reader for one that an operator had detached, if it had no outputs, and gave 0 without it.

**A close after a failed call detached too.** C and Fortran have no exception on its way. A model whose get gave `PeerLost` closed, exited
with that status, and had no reads in the next job. A link on which a call has failed now detaches nothing by its close.

Edits, new decompositions and rewinds after one rank's detach lost nothing, in ten cases.

**That fix had two faults under `recover = "together"`.** There a close gives only `max_behind` reads of room, so a pair deadlocked when one
of them detached between checkpoints. And a crash restarts every model, so one that had detached and closed lacked its reads in every later job.

More room would keep the steps that this setting exists to drop. So producers release as if the rank had read everything, and a rewind takes the
request back. A model with outputs is detached only by a cut. The first version left the request standing until the rank had joined again, and a
producer that came first released its lagged steps. The second still held producers for an overdue checkpoint, which a closed rank never takes.
