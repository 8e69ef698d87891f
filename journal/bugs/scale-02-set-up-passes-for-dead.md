# Set-up of thousands of inputs made brokers pass for dead

`scale/02`

**Found by** an independent tester (a model).

**How it showed.** With 7,680 inputs, brokers answered nobody for tens of seconds, and gets raised `PeerLost`.

**Cause.** For each stored schedule, near reviewed every input of the shard. Each new timer copied the list of all the
epoch's timers. And one turn took all the messages that had come on a connection.

**Fix.** Near reviews only the input or regrid worker whose schedule it is. The timers are pruned when their number has
doubled. A connection's messages make way for others after 20 ms.

**Cost.** A look at the clock for each batch of messages, and for each further message in it.

**Test.** `tests/simulator/test_many_inputs.py` and `tests/wire/test_long_turns.py`.

**What failed.** With the first change alone, the script still gave `PeerLost`. A profile then showed the timers.

**Left.** A survey, and a settlement of credit after a review, still go through all of a shard's inputs in one turn.

## Any long turn

With two seconds of work put into each new near holder's first turn, one crash moved the shard from broker to broker until the put
raised `NotSaved`. A broker now reports its longest late tick in which it was computing, and for five minutes the coordinator lets it be
silent for twice that, up to a quarter of `lost`. This is a threshold, but it decides only when a shard moves.

| Other ways | Verdict |
| --- | --- |
| Heartbeats from a thread | A broker whose logic hangs would never be replaced |
| Split every long walk | Each one that is missed brings the bug back |

**Cost.** A broker that goes silent just after such a turn is noticed later. One whose process ends is noticed as soon as before.

**Left.** Each broker's first long turn may still cost a move, and turns of over a quarter of `lost` still repeat them.

**Test.** `tests/runs/test_busy_brokers.py`. Its work is made up. No real shard of a million pieces was run.
