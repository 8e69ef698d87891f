# Set-up of thousands of inputs made brokers pass for dead

`scale/02`

**Found by** an independent tester (a model).

**How it showed.** With 7,680 inputs, brokers answered nobody for tens of seconds, and gets raised `PeerLost`.

**Cause.** For each stored schedule, near reviewed every input of the shard.

**Fix.** It reviews only the input or regrid worker whose schedule it is.

**Cost.** None.

**Test.** `tests/simulator/test_many_inputs.py`.

**Left.** A turn still takes all the messages that have come on a connection.
