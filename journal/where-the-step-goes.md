# Where the step goes

## The problem

With all five parts of [the design](three-designs-of-the-step.md) built, the whole job's step takes 85–90 ms at 977 ranks on 32 cores. The prototype took 50–58, and 0.4.0 took 55.
The guess was one large accident. **There is none, and the gap is not closed.** Five sixths of it is Python with cold caches, in the ranks and in the brokers' main threads.

## The method

All three ran the same benchmark, with the same checks and no `out=`. Each chose its own delivery, and today's prefers bundles more often.

The host was busy, so these are processor times and counts. Most are of a sixteenth of the job: 62 ranks and 4 brokers on 2 cores, which is as crowded as the whole.
Equal runs differ by up to 35%. A quarter of the job gave the same order: 587 ms today, 320 for the prototype and 413 for 0.4.0. At full size only today's was profiled.

## The profile

For one step of the sixteenth:

| | | Today | Prototype | 0.4.0 |
| --- | --- | --- | --- | --- |
| User + system time, ms | Ranks | 54 + 10 | 29 + 12 | 38 + 8 |
| | Brokers' main threads | 25 + 2 | 8 + 2 | 20 + 7 |
| | Their other threads | 6 + 15 | 2 + 11 | 0 |
| | **All, and in a second run** | **112, 111** | **64, 50** | **73, 72** |
| Page faults | Ranks; brokers | 40; 186 | 20; 181 | 19; 144 |
| Context switches | Ranks; main; others | 214; 34; 422 | 192; 28; 509 | 215; 120; 0 |
| System calls for each rank | In it; in brokers | 28; 29 | 15; 14 | 8; 7 |

- **No extra copy shows.** Bytes were not counted, but their time was. In the quarter job, ranks' kernels take 20, 20 and 19 ms, folds 7, 9 and 9, and brokers' copies out of sockets 8, 8 and 6.
- **The fast paths are taken.** Grants serve 360 of a step's 362 calls. The courier lands about 20 bundles a step, and Python under one. The general get has 0.2% of the ranks' samples.
- Brokers' Python handles about 70 messages a step, in 34 turns: 16 alarms, 11 cursors, 11 pulls, 8 receipts with 8 log entries, and 6 releases with 6 answers.

Python's stacks were sampled by each thread's own processor clock, with 2,241 and 917 samples. `py-spy` misleads on a crowded host. It also counts a thread that waits for a core, and gave 26% to a send that takes 3%.

| Ranks | % | Brokers' main threads | % |
| --- | --- | --- | --- |
| Sockets and futexes | 25 | Far takes in granted calls | 19 |
| The benchmark and its checks | 23 | Messages' handlers, with the alarms | 19 |
| The get's Python | 21 | Polling, reading and sending | 13 |
| The put's Python | 18 | Near takes in commits | 12 |
| Writing pieces and frames | 10 | Moving windows; settling credit | 8; 5 |
| Finding a free frame | 3 | Folds; ticks | 9; 7 |

The prototype left most of that work out. Its rank sent and committed a put in C, with no care for signals, turns or timing. Its holders kept tables, and its bundles needed no pulls.
Each of these had gained only a few ms alone, so the design left them out and still expected the prototype's figure. That was the mistake.
0.4.0 is cheaper for another reason: it has no digests and no confirmations.

## The roofline at 977 ranks

| Limit | ms |
| --- | --- |
| Memory, for 193 MB of pieces | 16 |
| A bare probe with two copies | 30 |
| Today's 2,280 ms of processor time on a quiet host, over 32 cores | 71 |
| Measured, so with a fifth of the cores' time unused | 88 |

A step of 53 ms needs 40% less processor time. Brokers with no Python at all would save 24%. With a core for each rank the step takes 31.5 ms, against the probe's 24.

## What was tried

| Change | Alone | Verdict |
| --- | --- | --- |
| The digest writer checks its file's place by `statx`, and asks for no times. After a `stat`, Linux gave the next write a fresh time, and this ext4 wrote the inode too | In a probe of writes back to back, six runs each: 249–334 µs became 166–240, and 3.0 waits for the disk 2.3. Too small to see in the job | Kept. It needs glibc 2.28 |
| [The alarm goes to the laggard that was last before](paths/likeliest-laggard.patch) | 16.7 and 16.1 alarms a step became 18.1 and 16.6 | No |
| Brokers' heaps in huge pages | A quarter of the page faults, but 48.3 ms against 43.0 | No, [as before](the-step.md) |
| Brokers nap 20 ms before each look | In one run, 25 turns for 69, and main threads 22 ms for 30 | No. It would delay credit wherever steps are short |
| A window of 18 reads, which moves at every sixth | Main threads 18, 15 and 14 ms for 19, 22 and 26. The step took 51.5, 47.1 and 45.6 for 46.2, 48.5 and 62.3 | No. It keeps more pieces, for no clear gain |
| No holding of signals, and no receipts | The step took 46.2, 56.5 and 46.0 for 43.2, 53.1 and 50.0 | Only a bound: within the noise |
| `recover = "together"`, so no digests | The step took 37.8, 37.9 and 49.3 for 46.2, 48.5 and 62.3 | The user's choice. It gains a fifth |

## What to do next

The gains are estimates from the profile, as shares of all processor time. Together they would give 55–65 ms. All but the third need C, which is at its limit of lines.

| | Change | Gain |
| --- | --- | --- |
| 1 | The rank's usual put and get are each one C call. Python is entered only for what is unusual | 15–20% |
| 2 | Holders keep the usual pieces and cursors in tables that the native threads write. Objects are made only to seal, fold or store | 6–8% |
| 3 | A pull stands until it is changed, with its orders and landings. Releases and receipts share one message | 4–6% |
| 4 | The courier watches the notes, and wakes Python once for each move of a window. Alarms cause about two fifths of the turns | 2–3% |
| 5 | Only a commit that completes a bundle rings | 2–3% |
