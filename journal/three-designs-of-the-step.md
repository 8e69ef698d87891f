# Three ways to win back the step

## The problem

The fixes of 0.5.0 doubled the whole job's step, from 55 to 111 ms, where YAC takes 59. Counting showed why. Per rank and step,
Python went from 4 messages to 15, from 15 system calls to 52, and from 3 wake-ups to 13. With the fixes switched off one by one on a
quarter of the job, which takes 103 ms, the digests cost 29 ms, a get's confirmation 17 and its cursor 14.

Neither the digest nor the confirmation can go. Writing digests lazily, reserving them ahead, and leasing the right to read were each
modelled, and each lets a step have two versions. The counter-examples are in `protocol/round.m`, in the first patch below.

## What was tried

These prototypes had no failover, replay or TLS. Figures are ms on 32 idle cores: the median and range of three runs or more.

| | 977 ranks | 29 ranks, a core each | `exchange small` |
| --- | --- | --- | --- |
| YAC | 59 (58–66) | 31 (31–32) | 1.1 |
| 0.5.0 | 111 (108–116) | 37 (36–37) | 8.7 |
| [Rounds](paths/step-rounds.patch) | 56 (51–58) | 63 (57–66) | 14.2 |
| Grants and native threads | 58 (50–68) | 30 (29–31) | 3.7 |

- **Rounds** batch a whole machine's puts from near to far. The protocol shrinks to 13 rules, and a crowded host does well. But a
  batch must linger for 20 ms to fill, and one stream carries all of a machine's bytes. So it loses wherever ranks have their own cores,
  as at any centre. The wrong guess: a quarter of the job had suggested 42 ms at full size.
- **[Compiling](paths/step-mypyc.patch)** with mypyc gained 5%, and Cython nothing. It broke 548 of the simulator's 560 tests.
- **Grants** keep the protocol. Python writes ahead what it would accept, and native threads match calls against that.

## The choice

Grants, as the only design that wins both crowded and with a core for each rank. [rules-for-lines.md](rules-for-lines.md) has their rules.
