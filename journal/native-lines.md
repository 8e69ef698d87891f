# Answering ranks on native threads

## The problem

In 0.5.0 a put passed through far's Python, a message to near, a disk job on each holder and a reply, before its answer. Each get cost far a
turn too. [three-designs-of-the-step.md](three-designs-of-the-step.md) chose grants and native threads, from a prototype without failover.
[rules-for-lines.md](rules-for-lines.md) has the rules. This entry has the choices that made it a product.

## The choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Which socket? | A second one to far, as in the prototype; or the rank's own | Its own. It is authenticated already, and its calls keep their order |
| Which bytes? | Fixed headers; or the usual MessagePack | The usual. A grant is a message's first and last bytes, and a range of times. Python later decodes the same message, so there is one protocol |
| Who reads other frames? | Give the socket back; or read them natively and queue them | Queue them. One queue keeps the order. No call matches until Python has handled the frame before it |
| When is a grant made? | At the join; or after each call that Python serves | After each. Then revoking is always right, and the next call grants again |
| How does near get the digest? | A ring in the segment, with a futex; or a message on a second Unix socket | The message. Near's writer is a line like far's, so no C is added, and a put that does not wait needs no thread on a futex. It costs a descriptor for each rank |
| Slow and full disks? | Teach the threads; or leave them to the gate | The gate. After 0.6 s the rank asks far to trace its put as before, and far invites no offers until both disks are prompt |
| Months? | A list of times in each grant | Not built. A grant for such an output is for one put, so every second put is Python's |

A file of digests was written anew after 32 appends, with two syncs of its folder, while puts waited. Now Python makes the next file, of up to
2 MiB of zeros, while the writer goes on in the last.

## What was wrong at first

- "With one writer for each disk, the last record prevails." True of one disk, but a power cut merges two, and one that lagged may end with an offer that never
  stood (`either_disk_prevails`). So each digest carries its precedence.
- Far's digest is written while the piece lands. If the file changes meanwhile, neither file has it in the end (`file_lacks_landing`). The thread now writes it again.
- A rank first gave up on its offer after 0.1 s. On disks that take 0.25 s, each step then waited for three writes in place of two.
- A frozen rank's line kept an ended epoch's pieces in memory. The simulator's audit of memory found that at once.
- The simulator had never had digests. With `--traced` it reads both disks at each commit. Of five missing rules, 60 random seeds found only two.
  The others need a put to land inside the turn that seals, or the like, and have scripts.

## What it gained

On a fresh machine with 32 cores, old and new in turns, in ms. Every run is given. Gets already had their single confirmation.

| | Before | Lines and native writers |
| --- | --- | --- |
| Whole job, 977 ranks | 171.6 (disturbed), 113.6, 112.0 | 105.5, 98.6, 100.9 |
| Its brokers' processor time | 1765, 1423, 1396 | 1109, 1064, 1093 |
| Its ranks' | 1585, 1340, 1355 | 1436, 1392, 1405 |
| Whole job, 29 ranks | 41.7, 44.1, 38.9 | 31.5, 33.6, 32.6 |
| `exchange small`, p50 | 11.7, 9.2, 9.9 | 7.0, 4.7, 5.0 |
| p99 | 19.8, 13.9, 23.0 | 10.9, 10.2, 11.2 |

## General framing went back to Python

The lines and the courier took C to 4,880 lines, against a limit of 4,500. They also read nearly all the frames for which the framing had been written in C.
So that went, with the lending of sockets for one body: 470 lines of C, for 110 of Python. Two calls stay in C, since they keep the GIL.

| | In C | In Python |
| --- | --- | --- |
| Whole job, 977 ranks | 107.4, 96.2, 97.6 | 98.1, 99.0, 94.1 |
| Whole job, 29 ranks | 32.1, 32.9, 34.8 | 33.2, 34.3, 32.7 |
| `small` | 4.5, 4.5, 5.0 | 4.9, 5.3, 4.3 |
| `fat` | 21.5, 24.4, 21.3 | 20.9, 21.1, 22.1 |
| `fat`, `durability = "disk"` | 195, 254, 229 | 199, 228, 237 |
| `fat`, TLS | 76.1, 74.0, 72.4 | 83.1, 85.1, 81.2 |

Only TLS lost, since its threads now gave up the GIL twice for each 512 KiB. With stretches of 4 MiB it took 55.2, 47.8 and 48.2, in a later sitting.

## What might have got worse

The commit before the lines, against one with all five parts of the step. Each failover run lost a broker and then its partner, at half size.

| | Before | After |
| --- | --- | --- |
| Stall when a broker is killed, s | 0.34, 0.28, 0.17 | 0.25, 0.30, 0.20 |
| Then its partner | 0.16, 0.17, 0.14 | 0.22, 0.20, 0.12 |
| `small` | 8.6, 8.9, 9.1 | 4.6, 4.5, 4.3 |
| `small`, `durability = "disk"` | 35.5, 40.8, 39.7 | 33.5, 34.9, 34.1 |
| `fat`, `durability = "disk"` | 145, 231, 237 | 185, 215, 227 |
| `fat`, TLS | 68.3, 76.3, 83.1 | 50.9, 50.2, 49.7 |
| `small`, TLS | 24.2, 26.5, 26.5 | 27.2, 27.9, 26.5 |

Python still served every call under TLS, at six times the plain time. So lines now read and write through the TLS session, for 30 lines of C.

| Under TLS | By Python | By lines |
| --- | --- | --- |
| `small` | 27.8, 29.1, 35.3 | 7.7, 6.9, 17.2 (disturbed) |
| `fat` | 51.7, 54.0, 56.9 | 38.3, 35.7, 50.9 (disturbed) |

## A patient writer: not kept

With 977 ranks on 32 cores, a write held 1.7 digests. So the writer was made to wait for the step's other ranks, for a bounded time
([the patch](paths/patient-digest-writer.patch)). The guess was that one disk's synced writes limit that job. They do not.

| Longest wait | Whole job, 977 ranks | Its brokers' processor time |
| --- | --- | --- |
| None | 89.0, 83.8, 83.6 | 1125, 978, 981 |
| 3 ms | 93.3, 86.9, 90.5 | 972, 936, 939 |
| 8 ms | 92.2, 88.5, 84.8 | 943, 906, 897 |
| 30 ms | 88.6, 84.0, 83.7 | 934, 905, 901 |

`small` took 4.6, 4.2 and 4.3 without it, and 4.2, 4.2 and 4.1 with it. It saves 3% of all processor time and no wall time, which does not pay for a timer.

## Not waking for near's answer: not kept

A rank could leave near's answer unread until far's has come. With 240 ranks on a very busy host, the producers' processor time for a step was 158, 159 and 157 ms without that,
and 170, 159 and 155 with it. They switched as often.

## Where the rest goes

Shares of all processor time in a quarter job on a busy host, by `perf`: ranks 57%, half of it in the interpreter; brokers' main threads 22%; folds and the courier 8%;
far's line threads 6%; and digest writers 6%. Taking in the lines' calls is a fifth of the main threads' share. So lines and digests that cost nothing would save a sixth.
A usual put is 44 Python calls and 1,950 bytecodes in its rank, of which the offer and its answer are 12 and 410.
