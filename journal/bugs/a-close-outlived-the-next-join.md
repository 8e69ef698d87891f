# Another shard acted on a close after the rank had joined again

`core6/02`

**Found by** an independent tester (a model) of the core. An earlier one had once seen the `EndOfStream`, and could not
repeat it.

**How it showed.** A reader closed, and joined again during a cut of a second between its machine and the producer's. Ten
puts that began after its `join` had returned passed `max_behind`, and were freed. It got `StepReleased`. In the mirror
case, a get raised `EndOfStream` for a step that a rejoined producer had already saved.

**Cause.** The news of a close stayed good until other news came. Cursors may be late without harm, since they only hold
more. A close is the one thing in them that holds less.

**Fix.** A call acts on a close only by an answer that was asked for after it began. A put that would end a subscription
first has the consumer's shard confirm its cursors. A refusal names the pull that it answers, and one from before the get
is asked for again, through regrid workers too. In both cases the closed rank's near holder answers only after its far
holder has shown that their epoch goes on. `protocol/close.m` was written first.

**Cost.** Two round trips for the one put that ends a subscription, and one or two more for an `EndOfStream`. That put now
waits while the closed consumer's shard has no brokers. Three new messages.

**Test.** `tests/simulator/test_rejoins.py`.

**What failed.** Making `join` wait for the producers' shards, as `attach` does, was rejected: a rank could not join while
any of them was down. The first test of a deposed holder passed without the fix, because the new holder's cursors got
through.

**Since.** [No put ends a component's subscription](../only-a-detach-ends-a-subscription.md), so only the get's half remains.
