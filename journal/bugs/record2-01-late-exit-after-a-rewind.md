# An exit that was heard after a rewind ended a chain

`record2/01`

**Found by** an independent tester (a model) of clients' records under faults.

**How it showed.** One model exited with 0 as another crashed. Every command gave 1, saying that the first had "exited
without its checkpoint".

**Cause.** The coordinator booked the exit to the life that the rewind had begun.

**Fix.** It refuses the exit of a rank that has not been started since the last rewind. The supervisor then follows that
rewind.

**Cost.** One stored set for each component, with a default.

**Test.** `test_an_exit_from_before_a_rewind_is_not_booked_to_the_new_history`, in
`tests/launch/test_shares_and_rewinds.py`.
