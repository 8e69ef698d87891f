# `lost` counts only time without progress

## The problem

Twelve of the testers' scripts (`size/02` to `08`, `lines/02` to `04`, `08` and `09`) ended a healthy run with `PeerLost` or `NotSaved`. In each, bytes
were moving for longer than `timeouts.lost`. The timeout measured "not served", with an excuse for one phase: two frozen disks.

## The options

| Option | Verdict |
| --- | --- |
| A timeout that grows with the size | Not built. It needs a slowest rate, and a dead peer would then be noticed late |
| Take a live holder for a working one | Not built. A stuck partner, or a lost message, would cost 15 minutes |
| Count the bytes of whole messages | Not built. One bundle may take minutes, and native threads read most of them |
| Set a flag when a rank's read gives part of a body | Written, and dropped unrun. The socket wakes only at a quarter of its buffer (`SO_RCVLOWAT`), which takes seconds on a slow link |
| Ask the kernel when a connection last brought data (`tcpi_last_data_recv`), and the disk when it last began a step | Chosen. The usual put and get count nothing |

A holder tells of headway only for work that calls wait for, and only if it sees the bytes move itself. So a scrub hides no stuck partner, and a
full disk that is tried again and again has none. `stalled` caps the whole wait.

Ranks are not connected to the holders of an epoch that has yet to begin. Sending the news to every broker that follows the shard would be
a million messages a second when a dense run of 1,000 machines resumes. So the brokers at which ranks wait ask the coordinator for it.

## The cost

None that shows on the usual path. `python -m benchmarks.exchange small --steps 1000` was run four times each, in turn, on 32 AMD EPYC cores. Its
p50 was 5.6 ms (4.4 to 5.8) before, and 5.2 ms (4.7 to 6.1) with this change and those to polls, totals and lenders.

## What it must not hide

A shard that does not serve cannot say who waits for its ranks, so a long copy would have hidden a dead producer. A get that waits for such a shard
fails once the shard has been unserved for `lost` and one of its producer ranks, which has not put the step, has been gone as long. The get may not have
needed that very rank, but it failed at that time before, too.

A reader whose *own* shard is being copied hears of a dead producer only when that copy ends.

## What is left

- Other traffic on the same connection counts as progress. A read that two live brokers had mislaid would then fail after `stalled`, not `lost`.
- A tunnel passes on whole messages, so nothing shows while one crosses the first hop.
- A guest that closes a cycle of waits gives its producer `Deadlock` too. Failing only the guest was built and taken out again: the manual promises the
  error to the whole cycle, and three tests rely on that.
