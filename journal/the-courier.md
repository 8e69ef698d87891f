# Bundles on a native thread

## The problem

Every commit and every bundle woke near's Python. In a step of the whole job that was 972 commits and 435 bundles, and each bundle waited
behind whatever folds, releases or ticks the broker was busy with. In [the prototype](three-designs-of-the-step.md), native bundles took the
step from 66 to 55 ms. It had its own unauthenticated sockets, and no way back to Python.

## The choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Which thread? | C on the main thread, under the GIL; or a thread of its own | Its own. The first needs no locks, but a bundle would still wait behind Python. It was not built |
| Which socket and bytes? | New ones; or the usual connection and frame | The usual. The protocol and its models do not change, tunnels work, and either end may be Python's |
| Who reads other frames? | The thread; or Python | Python. The thread peeks, and gives the socket back. That costs such a message one more wake-up |
| How does it learn of a commit? | Masks in memory that all ranks write; or the rank's doorbell | The doorbell, which also shows the rank that near lives. Python hears of it at its next turn, or at that rank's second ring |
| What if it cannot make a bundle? | A list of cases for Python; or Python follows every pull as before | The second. An order that fails only wakes Python. One with no program does just that, for a mean |
| Who keeps a slot alive? | Python, for each order; or nobody | Nobody. After packing, the thread looks for the slot among those freed since its commit |
| Where does a bundle land? | Anywhere, as it comes; or in a place for each read of the window | A place for each. More memory is touched, so only for reads up to 4 MiB |

## What it gains

One commit, with the courier switched off and on in turns, on 32 cores. The host was disturbed during the first turn.

| ms | Off | On |
| --- | --- | --- |
| Whole job, 977 ranks | 121.2, 90.7, 97.2 | 88.2, 89.8, 88.2 |
| Its brokers' processor time | 1341, 991, 1078 | 1093, 1011, 1012 |
| Whole job, 29 ranks | 42.2, 31.5, 32.8 | 33.6, 31.3, 31.5 |
| `exchange dense`, p50 | 80.5, 68.6, 70.3 | 73.4, 64.5, 65.8 |
| `exchange strips`, p50 | 68.3, 58.0, 55.7 | 63.1, 55.5, 58.2 |
| `exchange small`, p50 | 7.3, 4.4, 4.5 | 5.3, 4.4, 4.6 |
| Its p99 | 9.8, 5.8, 6.2 | 7.5, 7.3, 7.4 |

So it gains about 5% on a crowded host, **not the prototype's 17%**, and nothing where ranks send packets. The p99 of `small` may be worse.
It carried about 39,800 bundles in a run of 107 steps, so that is not for want of use. The wrong guess was that Python's share of a bundle is large.
Packing, the kernel's copies and the wake-ups remain, and Python still makes an object of each piece, at about 50 µs with cold caches. Every ring
still wakes the courier. Masks would spare most of those, and were not tried.

Rings no longer make ticks come one by one. So a partial bundle, which goes at a tick, may now wait 0.3 s.

## Near's other costs

These were counted or timed on a loaded host.

| Change | Alone |
| --- | --- |
| Each rank's alarm is set anew when the window moves. Before, each rank rang once in two reads | 270 messages a step became 80, on a quarter of the job |
| A tick reports cursors when all ranks are still, or after five ticks | Not measured alone |
| A mean's pieces are prefetched 1 KiB ahead. 512 and 2,048 bytes did as well | From 8.5–11 GB/s to 18–19, for pieces of 432 kB. A bare read takes 16–18 |
| Weighted sums have no branch | From 4.7–5.5 GB/s to 6.6–8.1; large masked pieces from 2.6–3.1 to 8.6–9.1 |

What is left is flat: of the main thread's time, commits take about 11%, ticks 12%, folds 9%, and credit and release 11%.

The two newest pieces that are kept for `RunHandle.latest` take 0.9% of that thread. In `exchange fat` the brokers' peaks add up to
1,440–1,620 MB with them, and 1,320–1,380 without. Keeping them at near alone gave 1,470–1,510, but `latest` then failed after near's loss.

## What was wrong at first

- A lane's callback kept an ended epoch, with its pieces, in memory. The simulator's audit of memory found it.
- An error in one callback would have lost the rest of the news, and with it a lane that was to go back to Python.
