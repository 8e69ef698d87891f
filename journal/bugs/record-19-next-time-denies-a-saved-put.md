# `next_time` called a saved put unsaved

`record/19`, `clients/06`

**Found by** the independent testers (models) of the clients, and of the record of their calls.

**How it showed.** After `NotSaved` the brokers saved the piece, and a consumer read it. `next_time` still named its
time.

**Cause.** It answered from the rank's own acknowledgements.

**Fix.** After a put that raised or was broken off, it asks the holders with `GetUnsaved`. That goes by the log, behind
whatever far has taken.

**Cost.** In that case `next_time` waits for the holders, and raises `NotSaved` if they are away.

**Test.** `tests/runs/test_calls_that_are_broken_off.py`,
`test_next_time_tells_that_a_put_was_saved_although_it_was_broken_off`.
