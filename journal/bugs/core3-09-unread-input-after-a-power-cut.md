# After a power cut, an input that was not read held nobody

`core3/09`, `leads/10`

**Found by** the core.

**How it showed.** With copies in memory, a rank read only one of its two inputs after a power cut. The other's producer
went 40 steps ahead, with a `max_behind` of 4.

**Cause.** A cursor that a power cut may have set back was taken to be at the rank's latest call, until the input's
first get.

**Fix.** It is taken to be at the life's first get of any input, which is where the model resumed. Before that get it
still follows the rank's puts: a model may have to put its lost steps again before it reads on from where it was, and
holding its producers meanwhile could deadlock the recovery. So a rank that never gets at all is still not counted as
behind.

**What failed.** That first went by the life's very first get. A tester's model read its month's field again before
its hourly inputs, and got a false `Deadlock` (`core5/01`). It now goes by the latest of the inputs' first gets.

**Cost.** One optional field in a shard's state.

**Test.** `tests/runs/test_replays_after_a_power_cut.py`,
`test_an_input_that_is_not_read_after_a_power_cut_holds_its_producer`. What is left is in
`tests/known_issues/test_reads_and_guests.py`.
