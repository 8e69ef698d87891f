# `down` took an old `stopped` file for success

`launch/05`

**Found by** an independent tester (a model) of the launchers.

**How it showed.** On a machine that sat the job out, `down` said "Stopped the run" and asked nobody. The machines were
switched off, and 20 puts were lost.

**Cause.** Where machines share no folder, that file tells only of this machine's last job. `down` also wrote it after
reaching nobody.

**Fix.** `down` always asks the seeds. The file now holds a `StopNote`, which says whether the coordinator saw two
copies. It counts only if every seed's port refuses connections. See [the audit](../exit-statuses.md).

**Cost.** A second `down` takes 5 s. One that reaches no coordinator exits with 1, where it gave 0 and a remark.

**Test.** `test_down_on_a_machine_that_sat_this_job_out_stops_the_run` and
`test_an_earlier_stop_does_not_count_while_a_seed_runs`, in `tests/launch/test_down_needs_evidence.py`.
