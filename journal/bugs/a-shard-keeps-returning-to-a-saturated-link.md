# A shard keeps returning to a machine whose link is saturated

**Found by** a developer (a model), who ran the case of `guards21/05` on a slower link.

**How it showed.** A producer's machine had 400 kbit/s, pieces had 4 MB, and `lost` was 8 s. The shard left that machine
and came back, often within a second, again and again. In two runs of four, the put had neither ended nor failed after
110 s. In the other two it raised `NotSaved`, after 10 and 13 s.

**Cause.** By the logs, the broker passes for silent or cut off, and gets its shard back as soon as it is heard again.
That the piece crowds out its heartbeats is inferred. Why the put sometimes waits is not known. One copy needs 80 s on
that link, and no run was watched until `stalled`, so an endless wait has not been shown.

**It is open.** No fix was tried.

**Test.** tests/known_issues/test_saturated_links.py shows the moves alone, with silences that it injects.

**What failed.** Showing the put's wait in the simulator, by a slow link alone, and with late messages, repeated suspicions
or brief partitions. The put always raised `NotSaved` after 11 to 16 s. That says little, since the simulator has neither
lost packets nor the kernel's counters by which a put sees headway.
