# A power cut forgot which reads were made

`K11`

**Found by** a review (by a model) of the manual's limits against the brief.

**How it showed.** With copies in memory, a first get after a power cut could skip reads that were never made, with no error.
A synced shard let it skip one. And reads that were made came again without `frame.repeated`.

**Cause.** Cursors reached a disk only with a checkpoint, so after the cut a rank could begin anywhere. No synced disk heard
that a get had begun, so the next read was taken to be in doubt.

**Fix: the skip.** No read is assumed to be made. A rank may begin only at its checkpoint, past released reads, or past gets
that a disk knows to have begun (`Cursor.traced`). That alone would refuse a reader that goes on from its own record. So where
a rank has no checkpoints, far answers its `ConfirmLife` only once both disks have it: in the digest logs (`GetGate`), or in a
synced shard's log. `protocol/begun.m` models this.

**Fix: the marks.** No read was made whose puts were not, and the producers' digests tell which those were. That now holds
under `"keep-first"` too, and the archiver no longer takes such a read to have its earlier values. If those digests are gone, a
model's reads are marked up to where its overdue checkpoint would have held the producer, and another reader's by its own
traces. If these are gone too, all its reads are marked until a rewind or an edit.

**Cost.** Nothing for a component with checkpoints, or under `together`. Any other get waits for one sync on both holders,
while its rows arrive, and far's Python answers it. Local medians, with one rank, tiny fields, rows that were waiting, and
a load of 60 on 32 cores: 0.3 to 0.4 ms became 1.6 to 1.9 ms in memory, and 0.5 to 0.7 ms became 3.5 to 4.1 ms when synced.
On a quiet host of 32 cores, in three alternating runs, the small exchange's median went from 3.96 ms (3.91 to 3.96) to 6.8 (6.7 to 7.2), and the
time added to the critical path from 10.8 ms (10.4 to 12.6) to 17.0 (16.5 to 18.7). A holder's disk that takes 0.5 s a sync slows each such get by that.

**What remains.** The get that was under way at the cut may be passed, as after any crash. A disk that is a second late is
done without. If no disk that is left has the trace, as under `together` or after a cut under 0.6.0, a reader that goes on
from its own record gets `UsageError`, and must begin at `next_time`.

**What failed.** The first build had far's native writer answer, and near's disk follow by a tick. That kept Python out of the get,
but would refuse such a reader whenever the cut also took far's disk, which the manual promises to survive. The model rejects bounding
the start by the puts or by the marks, and allowing one read more than the disks know.

An independent tester (a model) of this fix found four holes. An edit let every rank begin where the fastest might (`reads31/03`), and dropped the
traces of gets between puts (`04`). It now carries the least of its ranks' traces, so a faster rank must begin at `next_time`. And reads of an `initial`
file came again unmarked (`05`), since the bound comes with a delivery. They are now all marked after such a cut. A synced reader that was killed
could still skip one read after `down` (`07`), so no new job now takes the next read for begun.

**Test.** `tests/runs/test_skips_after_a_power_cut.py` and `test_marks_after_a_power_cut.py`.
