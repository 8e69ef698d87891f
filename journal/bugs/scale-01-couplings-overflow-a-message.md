# The couplings did not fit one message

`scale/01`

**Found by** an independent tester (a model).

**How it showed.** With 1,408 inputs of an output of 1,024 fields, every shard moved for ever, and no rank joined.

**Cause.** `SetCouplings` has a copy of the output's description for each input, and a message may have 64 MiB.

**Fix.** A run file or a guest whose couplings would pass 62 MiB is refused, and the error names the output to split.
A guest cannot know of the others, so the coordinator checks all of them together as it admits one. Shrinking the message would change stored shards.

**Cost.** Reading a run file encodes its couplings once, and so does admitting a guest.

**Test.** `tests/config/test_couplings_fit_a_message.py` and `tests/simulator/test_guests_fit_one_message.py`.
