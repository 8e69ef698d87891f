# A job fails if a reader's rank crashes just after another has left

`cuts43/06`, open.

**Found by** an independent tester (a model) of the fixes to ranks that leave. 0.6.0 has it too.

**How it shows.** A rank detaches, takes a checkpoint and closes. Another crashes within two checkpoints. Both restart, the first one's get
raises `StepReleased`, and the job fails. Nothing is lost, and the next job finishes.

**Cause.** The supervisor does without such a rank only at its first try, or once checkpoints have left it behind. The group's restart counts as a try.

**Fix.** None has been tried. The supervisor would have to tell a rank that had finished from one that crashed in its work after the detach.

**Test.** An expected failure in tests/known_issues/test_a_crash_just_after_a_rank_has_left.py.
