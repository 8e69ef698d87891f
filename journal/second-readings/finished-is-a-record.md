# Second reading: finished is a record

The tests that [this rule](../finished-is-a-record.md) deleted or changed, read by a tester who did not write it. No fault test's limit, timing or seed was changed.

| Old test | Verdict on what took its place |
| --- | --- |
| The expected failure for the last work of a rank left behind | Stricter. It asks for 0, the work done and one start, where any failure used to do |
| Two tests that a job fails if a crash breaks off that work | Stricter, in the same way. The failure of a next life has its own test |
| A rank that is killed after it has caught `StepReleased` | As strict. The restart comes from its own crash, since a peer's no longer causes one |
| The expected failure for a Python program whose step lacked a task | Stricter. It asks for the cause by name |
| The expected failure for a detached rank after an edit | As strict, with ranks started by hand. The supervised case is now a refusal, then right reads |
| The two tables of `forgives` and `has_pipe` | Their code is gone. `\|\| true` is tested to forgive nothing |
| Five tests of statuses that a command's words forgave | As strict with `ok_statuses`, and the failure without it is tested |
| A rank that exits on finding itself detached | As strict. It still leaves without a close |
| A crash after a detach fails that job and not the next | Stricter. The next job fails too, until the program has ended well |
| A rank may finish without joining | Stricter. It runs with `optional` and without |
| The modes of the locks | Unchanged assertions |
| An OASIS model that stops with 0 | As strict. Only the words differ |
| A stand-in whose command ends without joining | As strict with `optional`, and the failure without it is tested |
