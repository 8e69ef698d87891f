# `due` asked for a put that was then refused

`record22/03`

**Found by** an independent tester (a model) of records under faults, and of the fixes to closing puts.

**How it showed.** Under `--for`, with a `"hold"` reader, a model got before it put, and made its closing put before its
last checkpoint. Every job failed. It came from the fix of `cuts21/06`, and no release had it.

**Cause.** `due_before` took any put before the last checkpoint for a true one, while `is_guess` found a get lacking.

**Fix.** That put is not due if a get that usually comes first does not exist at the job's end. The next job makes it.
A first draft ignored whether the get exists, and was narrowed so that no put that is accepted ceases to be due.

**Cost.** In a chain, `due` looks at the inputs that are got first. Not measured.

**Test.** `test_every_read_of_a_chain_has_the_values_of_its_own_time`, with `closes-first`, in
`tests/runs/test_closing_puts.py`.
