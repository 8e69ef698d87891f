# A model with a log of its own was never rewound

`cuts/07`

**Found by** an independent tester (a model) of checkpoints, rewinds and chains.

**How it showed.** With `replay = "rewind"` and its output in a file, every job after a power cut exited with 1.

**Cause.** The supervisor rewound only if it found "ReplayMismatch" in the output.

**Fix.** By [the rule for runs that rewind by themselves](../nothing-after-the-cut-is-final.md), a rewind follows from
who crashed, and each job first asks the shards who is past the cut.

**Cost.** A job that ended past a cut is rewound, even if it ended in good order.

**Test.** `test_a_model_with_a_log_of_its_own_is_rewound_in_the_next_job`, in `tests/launch/test_rewinds_of_a_job.py`.
