# Two hops for dense schedules

With cells dealt round robin on 1,000 machines, 214,400 pairs of brokers talk at every step, and each pair
trades a pull, a bundle and cursors each way. A bare-sockets probe said that going along a row of machines
and then down a column would gain a fifth at that size, and lose below it. Both routes are now built.
[docs/scale.md](../docs/scale.md#dense-schedules-one-hop-or-two) has the current figures.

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
