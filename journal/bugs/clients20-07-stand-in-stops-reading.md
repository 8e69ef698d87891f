# A stand-in stopped reading at its last put

`clients20/07`

**Found by** an independent tester (a model) of the clients.

**How it showed.** Its partner's hourly put failed on the last day.

**Cause.** As in `lab/08`, all calls ended at the last put.

**Fix.** The same.

**Cost.** None to speak of.

**Test.** tests/bindings/test_stand_in_in_a_chain.py.
