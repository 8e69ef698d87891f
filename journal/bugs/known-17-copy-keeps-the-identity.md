# A copy on another file system kept its original's identity

`known/17`

**Found by** independent testing by a model before 0.4.0, and listed as a known issue.

**How it showed.** A run was copied to another file system, and the original was moved into a subfolder. Both went on
under one identity, so a data folder of one was accepted by the other.

**Cause.** A copy is known by finding its original. That was looked for only where it had been, and beside that.

**Fix.** The search now also looks one folder down, under the same name. That cannot be the whole cure: `mv` to another
file system is a copy and a removal, so a copy whose original is out of sight is byte for byte a moved folder, and a
moved folder must keep `link.run_id`. So the disks get a second mark, `crossing`, which is drawn anew whenever the
folder has come to another file system. The two may still share a `run_id`, but neither accepts the disks of the other.

**Cost.** After a move to another file system, a data folder from before the move is refused, and has to be moved away.
What goes by `run_id` alone, an archive or a recording, cannot tell two such runs apart.

**Test.** `tests/runs/test_copy_on_another_file_system.py`.

## A second attempt

**No rule can give such a copy another `run_id`.** Take a folder on a machine that has never seen the original's disk. Every byte
within reach is the same whether the original was removed or not, and a moved folder must keep its `run_id`. Two ways to reach
further were weighed. A hard link outside the folder would count whether the original still exists, and a list of folders in
the user's home would let the second of the two find the first. Both leave files outside the run, and fail between sites, where
such copies are mostly made. The list would also rename the original, since that starts second.

**The harm can be stopped, though.** An archive compares a read that it has had before, and refuses the folder that differs. A
recording did not: it set contradicted frames aside, so the two could write into it in turn, and a replay mixed their histories.
It now lists the crossings that have written to it. A new one takes it over, and an earlier one is refused from then on. The copy
can still move the original's later frames to `rewound/`, as a restored backup does.

## An archive's later files

A copy that was rewound moved the files that its original had written since. Each life of the archiver now leaves its name and crossing
in the archive. A name of another crossing that the run's folder lacks proves that the run has also gone on elsewhere, so a rewind then refuses
the folder before it moves anything (`test_on_another_file_system_it_rewinds_no_file_of_its_original`). If the original has written nothing since, the
copy is still just a move. Refusing every rewind past a crossing was rejected, since it would refuse each run that was truly moved.

Identity can do no more for the files. An archive could refuse to move what another crossing wrote, but would then refuse a moved run
that is rewound too.

## A recording's later frames

The same proof serves a recording. Rank 0 signs it in each life, and a folder on a new file system that lacks the last signature is refused
before it takes the recording over, so it moves nothing (`test_a_copy_takes_over_no_recording_that_its_original_has_gone_on_with`). An older backup that is
restored on another file system needs a new recording too.

## A copy that was taken during a job

It has that job's name, and so passed for a move. A folder that comes to another file system with no `stopped` file now lists its lives as
doubted, and both refusals apply to those. A crashed run that was truly moved pays for that with a new recording, or `--out` after a rewind.

Forgetting the lives would have been shorter. But they also sign half-written days, which such a run would then have taken for another
history's, with their reads long released. The tests are in `tests/known_issues/test_recordings.py`.

## With the files on tape

A twin was only looked for if the archive had a file from the next read on. Once the twin's files had been moved away, the other wrote the same
days anew. Now a rank refuses the folder whenever a life of another crossing, which its own folder lacks, has noted reads there
(`test_twins_with_one_run_id_do_not_mix_an_archive`). That costs a listing of the work folder for each check, if `--out` is outside the run's folder.
