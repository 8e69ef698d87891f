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
