# Asking where one input goes on let a put past another's `max_behind`

`credit-for-a-question`

**Found by** the simulator (seed 7201749, harsh, varied and dense), once its referee checked `max_behind` between a power
cut and a reader's first get.

**How it showed.** A restarted rank called `next_time` for its second input. Meanwhile the producer of its first put one
step more than `max_behind` allows. Nothing was lost.

**Cause.** A new life that waits in a call for a later time is taken to have made a read whose note may have been lost.
`next_time` and `coverage` wait under the time of their input's next read, and so passed for such a call.

**Fix.** Only a put or a get counts. A question waits for no credit, so leaving it out cannot stop a run.

**Cost.** None.

**Test.** `tests/simulator/test_questions_give_no_credit.py`.
