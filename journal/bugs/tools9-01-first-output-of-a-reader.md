# A reader that gained an output could not put

`tools9/01`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** It had read up to t=30. Its new output began at 10, so its put at 40 was refused, in every later job.

**Cause.** With no puts to go by, the edit took the time of the last get in the log, where most gets never go. It also ignored a
`restart_time` that the same edit gave.

**Fix.** One function says where a component goes on, and the carryover stores its answer: the checkpoint, old or gained; else the next
put; else the next read. A model with neither checkpoints nor puts that stops between two reads leaves no trace of where, so its output begins
at the later one.

**Cost.** One more optional key in a carryover.

**Test.** Those of a first and a new output, in `tests/runs/test_what_an_edit_leaves_to_the_past.py`.
