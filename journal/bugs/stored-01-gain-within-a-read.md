# A gain was taken while only some ranks had made a read

`stored/01`

**Found by** a developer (a model), reading the fixes for upgrades.

**How it showed.** One rank had a read as a mean. The field gained `extensive`, and the other rank got that read as a total.

**Cause.** A gain is a setting, and was checked as an edit only if it needed other producer ranks.

**Fix.** It is refused until the ranks are at one read, alone or within an edit. It is still taken if the two plans are the
same, or if the old one cannot be made, since the ranks could then never catch up.

Where machines share no folder, no launcher sees the cursors. Each broker now says, as it enlists, where the ranks on its disk are in
each input whose meaning differs there. Before it starts any shard, the coordinator looks at the disks that the consumer's shards would
start from, and sends all brokers away if the ranks differ. One such disk that has the gain shows that an earlier job took it. A machine
lets the run file take a gain back for as long as none of its disks has it. Taking back a gain since 0.4.0 is checked in the same way.

Three other ways were worked out on paper:

- Refusing the input's gets, as the choice of weights does. One field feeds many inputs. One could take the gain and be half read
  while another refuses it, and then neither run file would be right.
- Noting the cursors at `down`. That says nothing after a crash, or of a folder of 0.4.0.
- Refusing every gain without a shared folder. That has no way forward.

It was also tried by hand on five `--share` machines: after a job of 0.4.0, after a power cut, with two machines late and with one absent.

A run begun by 0.3.0 was exempt for good, since that release does not say which component is the archiver. Now only a consumer with no
outputs is, and only until this release has planned the input.

**What is left.** That consumer; an input of 0.3.0 that cannot be planned without the key; and, without a shared folder, a gain
that must be taken back for 0.4.0's weights. In all but the first, the ranks that
are behind may be unable to catch up, so a refusal could lose their reads. The last was found by reading, and has no test.
Without a shared folder, a rank that a second-order map has stopped is no exception: the edits that free it need a shared folder anyway.

**Cost.** After a crash, such a gain may need one more job as it was. A refusal plans the input twice. Without a shared folder the
plans are not compared, so a gain between like grids waits too, and the first job with a gain starts no shard until the consumer's can start.

**Test.** `tests/launch/test_gain_without_a_shared_folder.py`,
`tests/runs/test_gain_needs_other_producer_ranks.py`, and `tests/known_issues/test_gains_and_upgrades.py` for what is
open. Two older tests made such a gain. That of a gain after a crash now has its ranks at one read, and still a producer rank
that let its steps go. The archiver's goes on as without a shared folder.
