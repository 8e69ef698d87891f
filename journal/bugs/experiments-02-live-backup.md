# A backup of a live run was accepted over later steps

`experiments/02`

**Found by** an independent tester (a model) of experiments.

**How it showed.** The folder was copied while its brokers were up, and copied back after `down`. The run started with
the old records and the later steps.

**Cause.** Only epochs were compared, and they do not change within a job.

**Fix.** Each record of a shard now says what its broker had heard: the generation, whether the run was stopping, and
the complete checkpoints. A disk that knows of a stop or a checkpoint that the records lack is refused. See [old
records](../old-records.md).

**Cost.** About 30 bytes for each component in each record. If the run went on without a checkpoint and then crashed,
the mixed folder is just what that crash leaves, and it resumes so.

**Test.** `tests/simulator/test_old_records.py`.
