# A rank that never joined passed for finished if a sibling had joined

**Found by** an independent tester (a model) of jobs, as a lead.

**How it showed.** Behind a pipe, rank 1 crashed before its first join, and after rank 0's. The job idled for `timeouts.stalled`, once for each restart of
the reader, and then blamed that. If nobody waited for the rank, the job gave 0. The same crash a moment before rank 0's join was restarted.

**Cause.** [The fix of `tools30/01`](tools30-01-a-hidden-crash-before-the-join.md) believed such a rank, since its component might leave it out. That guess was wrong:
readers and siblings wait for every rank that the run file counts.

**Fix.** The exception is gone, so it no longer matters who comes first.

**Cost.** A command that leaves out a rank on purpose, of a model that nobody waits for, now always needs `|| true` or the right `ranks`.

**What stays.** With no pipe, the rank may yet join from the background, and a command that is only a Python program is believed. Nor does a launcher
tell of one rank's 0. The partners then raise `PeerStalled`, which names the rank, and the job gives 1.

**Test.** In tests/launch/test_hidden_exits.py: `test_a_hidden_crash_before_a_first_join_is_restarted_though_a_sibling_has_joined` and the next. I saw both fail without the fix.
