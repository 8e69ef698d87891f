# A gain was taken while only some ranks had made a read

`stored/01`

**Found by** a developer (a model), reading the fixes for upgrades.

**How it showed.** One rank had a read as a mean. The field gained `extensive`, and the other rank got that read as a total.

**Cause.** A gain is a setting, and was checked as an edit only if it needed other producer ranks.

**Fix.** It is refused until the ranks are at one read, alone or within an edit. It is still taken if the two plans are the
same.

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

**A second fix** deleted the exemptions: a consumer of 0.3.0 with no outputs, which might be the archiver; an input that is half planned, or
cannot be planned without the key; and a gain that is taken back for 0.4.0's weights. Each gave a read two meanings, to spare ranks that might be
unable to catch up. The refusal now names the ways on, and the archiver of 0.3.0 is known by the new run file's `command`.

**Cost.** After a crash, such a gain may need one more job as it was. A refusal plans the input twice. Without a shared folder the
plans are not compared, so a gain between like grids waits too, and the first job with a gain starts no shard until the consumer's can start.

**Test.** `tests/launch/test_gain_without_a_shared_folder.py`,
`tests/runs/test_gain_needs_other_producer_ranks.py`, and `tests/known_issues/test_gains_and_upgrades.py`.
Two older tests made such a gain. That of a gain after a crash now has its ranks at one read, and still a producer rank
that let its steps go. The archiver's goes on as without a shared folder.
