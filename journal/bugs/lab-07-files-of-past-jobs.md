# A stand-in wanted the files of past jobs

`lab/07`

**Found by** an independent tester (a model) of a lab's workflows.

**How it showed.** A later job was refused unless its files reached back to the run's start.

**Cause.** They were compared with `run.begin`.

**Fix.** If the component has joined before, their beginning is compared with each output's `next_time`, after the join
and before any put.

**Cost.** None to speak of.

**Test.** tests/bindings/test_stand_in_in_a_chain.py.
