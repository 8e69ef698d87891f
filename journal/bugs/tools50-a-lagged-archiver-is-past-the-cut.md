# Under `together`, a lagged archiver has each job begin with a rewind (open)

`tools50/lagged-archiver`

**Found by** an independent tester (a model) of the operator's tools, as a lead.

**How it showed.** An archiver had `checkpoint_every`, and daily means with a lag of one put. After each clean `--for` job, the next said that it
"did not stop at a cut. Rewound to" the very cut at which the models had ended. All files were written, and no model repeated a step. With no lag there is no rewind.

**Cause.** The job's last day is the read at the cut's own time. The archiver makes it, after its checkpoint there. To `is_past`, in broker/state/cuts.py, any read at the
cut or later needs a rewind.

**It is open,** and no fix was built. An archiver that left that read to the next job would hold back each job's last file. Letting a reader repeat that read
with no rewind changes the rule for joins under `together`, which guards against mixed histories. This bug costs a rewind that takes back one read.

**Test.** tests/known_issues/test_archivers_past_the_cut.py.
