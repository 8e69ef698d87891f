# Two hops for dense schedules

With cells dealt round robin on 1,000 machines, 214,400 pairs of brokers talk at every step, and each pair
trades a pull, a bundle and cursors each way. A bare-sockets probe said that going along a row of machines
and then down a column would gain a fifth at that size, and lose below it. Both routes are now built.
On 250 separate machines, before 0.3.0, an exchange took 91 ms by one hop and 127 by two; on 300 slower ones, 779 and 988.

## Where the relay goes

| Option | Why not, or why |
| --- | --- |
| A stage of the schedule: relays subscribe, and keep what they forward | A third party to each read needs its own failover, and its own place in the search for root causes |
| Relay the messages as they are, and repeat a pull that gets no answer | The protocol leans on order. An offer must come before its pulls, and cursors with equal stamps must not swap. A pull may rightly wait for minutes, so silence shows nothing |
| A connection with numbered messages, most of which go by a relay | Chosen. Outlets, inlets and flow control did not change, and a relay knows nothing that matters |

The price is receipts, and that every pair keeps its own connection for set-up and as the fallback. So two
hops save messages, but no sockets.

## What was tried

All runs are `benchmarks.two_hops` on one 32-core host that other work shared, and are single runs.

| Version | Brokers | One hop | Two hops |
| --- | --- | --- | --- |
| 5cda385: a sender ships at the end of each turn, and receipts go at once | 250 | 86 ms | 127 ms |
| 2d0d1d2: receipts wait 50 ms | 250 | 83 ms | 105 ms |
| f5e6e12: senders gather too | 500 | 883 ms | 1,416 ms |
| f3bc8e2: gathering goes by the read's time | 500 | 995 ms | 1,273 ms |
| The same, with the relays' waits 8 to 16 times as long | 500 | 1,133 ms | 1,031 ms |

- **Receipts** were half of all messages, and competed with the bundles for the cores.
- **A lagged input defeated the first version.** Its piece is there before its pulls, which arrive a row of
  consumers at a time. Those consumers are all in different columns, so each freight held one bundle.
- **Rounds cannot be guessed.** At first a source that was heard twice began a new round. In a quick run
  that slipped by one source and stayed so, and every step waited out the hold: a test of 3 s took 34.
- **The last row is the only win seen, and it did not repeat.** The same trial with framing in C gave 955
  against 1,679 ms.

## The comparison at 0.2.0

| Separate machines | Exchange p50, one hop | Two hops | Overhead, one hop | Two hops |
| --- | --- | --- | --- | --- |
| 60, Halvard | 196–243 ms | 384 ms | 6.6–7.9% | 14% |
| 190, large | 392 ms | 488 ms | 12% | 17% |
| 60, bare sockets, slowest machine | 55 ms | 153 ms | | |
| 250, bare sockets, slowest machine | 116 ms | 143 ms | | |

The two-hop runs at 60 shared the network with machines that were being set up.

    python -m benchmarks.two_hops --machines 250 --step-seconds 1.5

This runs the comparison on one host, with simulated machines of one rank each, and no archiver or
viewer. It has a tenth of the large run's cells for each machine, or a twentieth
from 500 brokers on, since small bundles favour two hops.

| Brokers | Pairs | Step | Exchange p50, one hop | Two hops | A broker's CPU a step, one hop | Two hops |
| --- | --- | --- | --- | --- | --- | --- |
| 60, two runs | 768 | 1 s | 12–17 ms | 16–19 ms | 11 ms | 15–16 ms |
| 250, two runs | 13,400 | 1.5 s | 79–85 ms | 90–97 ms | 25–26 ms | 34–36 ms |
| 500 | 53,600 | 3 s | 955 ms | 1,369 ms | 76 ms | 89 ms |
| 750, with `--stretch`, on an earlier build | 120,600 | 6 s | 3,183 ms | 4,606 ms | 214 ms | 263 ms |

From 500 brokers on, the host's cores set these times. A thousand did not fit: by one hop an exchange took
8 s or more, and starved brokers were taken for dead.

`python -m benchmarks.two_hops_costs` gives one broker's transport a core to itself. These CPU times, for
one message to each partner and one from each, are what the planner's costs are fitted to.

| Partners | 16 bytes, one hop | Two hops | 8 kB, one hop | Two hops |
| --- | --- | --- | --- | --- |
| 121 | 2.7 ms | 3.5 ms | 2.5 ms | 4.8 ms |
| 529 | 10 ms | 11 ms | 10 ms | 14 ms |
| 2,025 | 35 ms | 20 ms | 38 ms | 53 ms |

## The wrong guess

We expected Gridlink to favour two hops sooner than the bare probe, since it does more for each message.
But most of that work, packing and keeping accounts, is the same by either route. A relay saves only the
socket's share, and numbering, sorting and confirming a parcel in Python costs half of that again. The
freights are also many: three kinds of message for each of the demo's six couplings, two legs, and
receipts. At 500 brokers the sends fell from about 900 a step to 550 at best, not tenfold.

A longer hold would fill the freights better on a crowded host. It stays at 50 ms, because where brokers
have cores of their own, the punctual senders' bytes should move while a straggler still computes.

## The rule

The unit costs come from `benchmarks.two_hops_costs`, where the two routes cross near 500 to 1,000 partners
for the smallest messages. Taken as they are, they call the 750-broker run a draw, and two hops lost it. So
the planner wants a quarter saved. It then keeps one hop at every size that has been run, and its choice of
two hops at several thousand machines is an extrapolation. Parcels in C would lower that size.

## Where the code is

Relays went when the step was rebuilt (`cb4a05c`), and so did drafts. Both were woven into the old step, so no patch
against a later commit would run. [The relays' first form](paths/relays.patch) and [drafts](paths/drafts.patch) are kept as
patches against the commits before them. Both are whole, with their tests, at `8d9e8c3`: see `broker/relay.py` there, and give
an input `delivery = "relayed"`.
