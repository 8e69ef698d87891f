# An edit threw the whole run away

`experiments/11`

**Found by** an independent tester (a model) of long experiments.

**How it showed.** A model gained `checkpoint_every` and `replay = "rewind"` at once, and `up` rewound to t=0.

**Cause.** An edit rewound the run if an inexact model was past its restart time, which it judged by the old run file.

**Fix.** No edit rewinds. If steps of an inexact model cannot be carried over, its carryover says so, and its next `join` raises
`ReplayMismatch`, as after a power cut. The job then does what it would have done without the edit.

**Cost.** One optional field. An edit that needs a run at its checkpoint is now refused for such a model too, with the advice to
rewind.

**Test.** The first two tests in tests/runs/test_edits_and_cuts.py.
