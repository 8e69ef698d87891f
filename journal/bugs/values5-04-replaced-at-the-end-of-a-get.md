# A life that was frozen at the end of a get, and replaced, held its producer

`values5/04`, `values5/07`, `values5/08`, `core5/05`

**Found by** an independent tester (a model) of the last fixes.

**How it showed.** A rank stood still between noting a read and returning it. If its successor had no segment, the
producer was held for ever. The successor was also told to go on past that read (`values5/07`). And a thread whose get
returned after another's later one set the word back, which held a put or repeated a read.

**Cause.** Since the fix of `known/01`, an unreturned get held credit until a life with a segment was heard.

**Fix.** A frozen life's get holds nothing once a successor has joined, and any later get ends the watch on it. The word
only rises.

**Cost.** None.

**Test.** `tests/runs/test_calls_that_are_broken_off.py`:
`test_a_life_that_is_replaced_at_the_end_of_a_get_holds_no_producer` and
`test_two_threads_gets_may_return_out_of_order`.

**What failed.** `values5/07` stays open. Offering the read to the successor passed its script, but the simulator's
frozen rank then woke and returned the same read. Nobody can know whether it will wake.

**Since 0.6.0.** A read whose receipt no holder has is [offered again, with a mark](../reads-in-doubt.md).
