# A first poll, or a put on its way, completed a deadlock

`core6/01`, `core6/03`, `core6/12`

**Found by** an independent tester (a model) of the core.

**How it showed.** Both models got `Deadlock`, with no fault, when one looked for the other's step with `timeout=0.9`
before its own put. So they did when a put with `wait=False` took seconds on a slow link, and the next output's put was
held for a reader that waited for the first.

**Cause.** A get counted as a poll only from its second try. And a request for credit goes to near, so it overtook the
piece, of which neither holder knew.

**Fix.** No get that is younger than 1.25 s is part of a deadlock. A rank asks for credit only once its earlier puts are
answered.

**Cost.** A true deadlock is named up to a second later.

**Test.** `tests/simulator/test_false_deadlocks.py`.

**What failed.** That left a get behind such a put, whose answer far held back for a stalled disk (`core6/12`). A get cannot
wait for its rank's puts, since only reading makes room on a full disk. So a piece that far has counts as put while its rank
waits in a call, where it will commit it.
