# An edit of a period or lag dropped the step on which a consumer had died

`operator/06`

**Found by** an independent tester (a model) of edits, backups and the upgrade.

**How it showed.** The manual's restart recipe exited with 0, and its files had a gap. A rewind to an edit's cut did the
same.

**Cause.** `Retiming` began at the next read, where other edits begin at the first that may be unfinished. Reads were passed
back to an earlier state as if all were finished.

**Fix.** Both go by `made_reads.unfinished`. The read comes again under its new time, marked `repeated`. If no new read can
take it, or later puts would be added to it, the edit is refused.

**Cost.** Some edits after a consumer's crash now wait for one more job.

**Test.** The first four of tests/runs/test_reads_that_an_edit_owes.py.

**What failed.** In 4 of 60 random chains of edits, crashes and rewinds, the first fix gave such a read once more after it
had been finished. Its earlier cursor was already past it, and so was not moved.
