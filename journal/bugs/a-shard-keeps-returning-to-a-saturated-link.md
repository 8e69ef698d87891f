# A shard keeps returning to a machine whose link is saturated

**Found by** a developer (a model), who ran the case of `guards21/05` on a slower link.

**How it showed.** A producer's machine had 400 kbit/s, pieces had 4 MB, and `lost` was 8 s. The shard left that machine
and came back, often within a second, again and again. In two runs of four, the put had neither ended nor failed after
110 s. In the other two it raised `NotSaved`, after 10 and 13 s.

**Cause.** By the logs, the broker passes for silent or cut off, and gets its shard back as soon as it is heard again.
That the piece crowds out its heartbeats is inferred. Why the put sometimes waits is not known. One copy needs 80 s on
that link, and no run was watched until `stalled`, so an endless wait has not been shown.

**It is open.** One fix was [built](../paths/more-time-for-a-broker-that-keeps-coming-back.patch): a broker that comes back from two
silences in a minute gets a quarter of `lost` more to answer in, and so do its quarrels with partners. It was run on four network namespaces,
with `lost` at 60 s and the producer's link at 400 kbit/s, whose queue alone delays a packet by 2.6 s. In eight minutes the shard moved
5, 11 and 17 times with the fix, and 49, 61 and 111 times without. But the put returned in none of the six runs. One get of each kind ended,
after 397 and 374 s, and one with the fix raised `PeerLost`. With `lost` at 8 s the put still raised `NotSaved`. Since the fix also delays the
failover of a machine that was paused twice and then dies, from about 1.5 to 16 s, it was left out.

Two earlier forms did less: without the allowance for quarrels, and with a window of 15 s, which silences 15 to 26 s apart passed by. At 1.5 and
4 Mbit/s, the unchanged program moved no shard, and the put took 22 and 8 s.

A second fix was [built](../paths/no-return-to-an-unsteady-broker.patch), which delays no failover: a broker that has come back from three silences
gets no shard, even its own, until it has been steady for five minutes. In the same setting, over seven minutes, the shard reached epochs 31 and 36 with it, and 35 and 19
without. The put returned in none of the four, and with `lost` at 8 s it still raised `NotSaved`. So it was left out. The logs showed two things:

- Most moves came of holders that "cannot reach each other", and not of silences. The shard went home again about 15 s after each.
- In two runs, one with the fix and one without, the shard stayed for over three minutes, and the put still did not return. So the moves are not the whole cause.
  In a shorter run, a closed connection still held 0.4 MB in the kernel, which shared the link with the put's new one.

**Test.** tests/known_issues/test_saturated_links.py shows the moves alone, with silences that it injects.

**What failed.** Showing the put's wait in the simulator, by a slow link alone, and with late messages, repeated suspicions
or brief partitions. The put always raised `NotSaved` after 11 to 16 s. That says little, since the simulator has neither
lost packets nor the kernel's counters by which a put sees headway.

**Seen once more, with its cause unknown.** The script of `lines/08` (links of 40 Mbit/s, steps of 4 MiB, the far holder killed) ended once with
`NotSaved` after 61 s: "this rank's two brokers have not answered". It then held in 33 of 33 runs, and in 30 of 30 on the code before the last
fixes. The failed run's folder was not kept, and its checkout was updated as it ended. That it is this bug is only a guess.
