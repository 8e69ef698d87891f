# A power cut of Slurm's first node lost every put since the last checkpoint

`jobs/28`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** With 345 MB a shard unread and a file system of 20 MB/s, `next_time` fell from 20 to 0 for every
rank.

**Cause.** Holders on two nodes of one job were taken to fail apart. The survivors began to write only on Slurm's
SIGTERM, and SIGKILL came 30 s later.

**Fix.** [A scheduler's job counts as one machine](../a-job-is-one-machine.md), so its puts are synced.

**Cost.** Every put in a job waits for two disks. That entry has the figures.

**Test.** `test_puts_outlive_all_the_brokers_of_a_job`, in `tests/launch/test_one_job_is_one_machine.py`.
