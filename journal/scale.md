# What broke on the way to a thousand brokers

All but the last section was found on one 32-core host that other work shared. The figures are single runs.
[docs/scale.md](../docs/scale.md) has the current ones.

## The coordinator was deposed for being busy

At 250 brokers nothing showed. At 1,000, with two ranks each, set-up took 79 s and the run went through
62 coordinators. Three things fed each other:

- Placing a new shard ranked all brokers, twice. A thousand shards blocked the event loop for seconds.
- The pulse in the store comes from that loop, so after 1.2 s another seed took over.
- Every broker then enlisted again and was sent all the records, encoded anew for each: 766 MB in the
  coordinator, and another blocked loop.

Placement now stops at the first broker with the least load, and records are packed and compressed once
for all. Set-up fell to 12 s, with one coordinator and 104 MB. Since a slower machine could start the
same spiral, the seeds' patience also grows with the number of brokers, and is four times as long in a
term's first 30 s. The price is that at 1,000 brokers a silent coordinator is replaced after 2.5 s, not
1.2. A pulse from a thread of its own would have avoided that, but would vouch for a hung loop, and the
simulator could not drive it.

## Surveys

Before the last rank joins, every shard waits for every absent rank, and each shard's report was followed
up separately. With 10,000 ranks that was nearly half of the coordinator's time during the start. Equal
reports are merged first now.

An archiver of daily means is always waiting, so a healthy run was surveyed without pause. The first
answer was a longer rest after a survey that found only ranks that compute. That left the coordinator at
14–65% of a core with 1,000 brokers, and each survey blocked the loop that also serves two shards.

What a survey can find is a dead rank, a stalled one or a cycle, and each of those stops some producer's
puts. So brokers now say whether their producers keep their rhythm, and a run of over 16 brokers is
surveyed only when one does not. The price is that a deadlock is found two steps later. Smaller runs
are surveyed as before, since that costs little and explains a wait at once.

| At 1,000 brokers | The coordinator's share of a core |
| --- | --- |
| No surveys of a healthy run | 8.8% and 10.4% |
| And a heartbeat every 5 s, with changes told within 1 s | 3.4% and 4.5% |

Closed ranks must not count as late: the demo's ranks over land need nobody, and finish a fifth early.

Two more sources of surveys were callers of `status`. The timeline asked each second, and an archiver rank
over land asked eight times in its first 3 s of waiting. Both now leave a second for every 300 ranks.
A status of 10,000 ranks still takes 0.4–0.5 s, most of it in the coordinator's loop.

"Cannot be reached through its brokers" was thought to come from slow answers. The logs showed new
shards that were waiting for their first placement. Both cases now have words of their own for a few seconds.

## The broker that grew

The largest broker went from 220 MB at 60 machines to 493 MB at 250. Sampling every broker cleared the
coordinator (57 MB) and the spread of heads. It was the viewer's broker, which reached its peak before the
first frame: one rank reads the whole ocean, and planning took some 200 bytes for each source cell.

| At 250 machines | The viewer's broker at its peak |
| --- | --- |
| Planned whole | 492 MB |
| In tiles of 150,000 source cells, with the plan compressed | 266 MB |
| With one heap for all threads, and excerpts compressed | 217 MB |
| After other work on the exchange and on summing | 174–194 MB; 145–161 MB at 60 machines |

Tiles alone gained less than expected. The planner's live memory was 46 MB, but each planning thread had
a heap of its own, and what it freed served no other.

The growth is not gone. With the full grids and 1,000 brokers the viewer's broker peaks at 512 MiB, and no
other passes 151. In that run each machine had one rank with the cells of ten, and four fields. A cell
is summed in one place, and 3.1 of the ocean's 7 million cells lie under viewer cells that span two
machines. So they travel raw, and the viewer's broker keeps their weights. Partial sums would end that,
and with it the independence of the bits from the decomposition. Having one producer finish each such
cell would keep both, but makes it a third party to the read. [Deputies](deputies.md) came of that.

Tiles follow each other with the same topic, so answers carry the tile's number. Without it, a second
answer after a failover would have given the next tile the wrong cells.

## The next job

A stored plan seemed to make no start quicker. A trace of the messages at 250 machines showed that it did:
first frames came 0.1 s after the last rank's start, against 1.2–1.7 s, and the brokers used half the
processor time. The gain was lost before that, while the seeds waited for the last job's coordinator
to show a pulse: 2.5 s at 250 brokers, and by the same rule 10 s at 1,000. A seed that finds its own past
life as the leader now stands at once, and `up` took 1.0 s where it had taken 3.0. If the leader's name
does not return, the wait remains.

A resumed run also gave its brokers only 2 s to return before it moved their shards elsewhere. A large
one now waits for as long as they keep coming.

## The slow first steps

p99 exchange time grew 3.7 times from 60 to 250 machines on one host. Processor time for each machine
shows how little of that is Gridlink's:

| Milliseconds of processor time for each machine | 60 machines | 250 machines |
| --- | --- | --- |
| Ten ranks' exchange, in step 1 | 14.2 | 13.8 |
| The same in step 2, and from step 6 on | 8.3, about 6 | 8.4, about 5.5 |
| The broker, in step 1 and in a later step with no fold | 27, 22 | 26, 22 |

The work does not grow, and 250 times 28 ms on 32 cores is 220 ms. The first steps cost more at any size,
as the ranks first touch their slots: some 350 page faults for each machine in each. Connections were a
wrong guess, since subscriptions open them before the first frame.

One thing did grow: the viewer's bundles, which all producers sent at the moment of the exchange. With
125 machines on links of 0.2 Gbit/s, the ranks whose head was the viewer's machine took 120 ms in the
viewer's steps and 35 ms in the others. With the bundles held back they took 35–40 ms in both after the
first eight steps, and the run's p99 fell from 327 to 215 ms. That was with a pause of 0.5 s. It is 0.25 s
now, by reckoning: at full size a read is 120 MB, which a link of 0.6 Gbit/s must clear before the next
step. The viewer's tables, 170 MB at full size, also went out during the first steps, and are now compressed.

The viewer's plan is still finished about 5 s after the models' first frames at full size, on a core that
it shares with a model's ranks.

## Shards placed too early

Ranks that started before etcd had formed got their second holder from the first few brokers to enlist.
On 60 machines 25 moves followed, four at a time. New shards now wait until no broker has arrived for half
a second. Runs of up to 16 brokers don't wait.

## A rank that needs nobody

With 25 archiver ranks, the first one's cells were all Antarctica. It needed no producer, so each read
returned at once and none ever ended the stream. No smaller run had such a rank.

## Spares

A spare could have been a broker from the start, under a name of its own. The lost ranks' shard would then
never have had a home again, and they would have put over TCP for the rest of the run. It takes the lost
broker's name instead, and ordinary placement brings the shard back. The coordinator chooses among spares,
since two that each read `status` would take the same share.

For a component to restart on all its machines, their supervisors must hear of it. Polling `status` from a
thousand machines is out of the question, so a count of restarts rides on the component's record, and each
supervisor asks its own broker. The first version let one rank restart from checkpoint 4 and complete
checkpoint 8 with the mark of another's old life, which then restarted from 8. Raising the count now ends
every life of the component.

Stopping took two tries. A machine whose ranks ended with `RunStopped` counted that as a failure and asked
for a stop, for up to a minute, and so stopped the next job of the chain. With that removed, it ended its
broker at once, the coordinator's too, and `down` never got its answer. It now waits for its broker.

## Two hops

They have [a page of their own](two-hops.md).

## Separate machines

These were virtual machines of one core each. Sixty and 250 of them ran the large demo at the first try.

**A coordinator starved by its own ranks.** Sixteen ranks that exited together on the coordinator's core
held it up for about 4 s. It was replaced, the run stopped without it, and it never exited. Each rank had a
session of its own, and the kernel shared the core by session, so the broker and etcd had a seventeenth.
Ranks now stay in their supervisor's session. A machine whose ranks have finished also leaves once the
seeds have been gone for `timeouts.lost`.

**The first start of 1,000 collapsed.** A rank that had no answer for 2 s dialled a seed, and again every
2 s. While etcd was forming, that was 5,000 connections a second for three cores. Each seed dropped about
300,000, etcd had no quorum for 57 s, and `join` gave up. On one host the seeds had other cores to use. A
rank of a large run now pings its own broker, and asks elsewhere only rarely while that answers. The next
start dropped no connection, and etcd served after 4 s.

**Then shards moved throughout the run.** The coordinator made 546 moves, four at a time, and told 1,000
brokers of each. Its machine was full: at one look 13% for the broker, 19% for the network's tunnel, and
31% taken by the host. About nine machines in each step had a put of over 0.5 s, close to the number of
moves, while the median exchange was 50–200 ms.

That run lost 35% of its time, and its exchange had a p50 of 3.4 s. The log did not say why a shard moved.

| Guess | What was done | Result |
| --- | --- | --- |
| Slow first packets made partners look estranged, and left brokers with two second copies | Three more were allowed on a broker before rebalancing | 475 moves and 61% overhead. Not kept |
| The starts were spread over 9–11 s, so half a second without an arrival proved nothing | Placement waits for all the machines that `--share` names | No difference on one host, with 150 machines in ten waves. Kept, but it was half the answer |
| A broker counted as arrived when it enlisted, but could hold shards only once its record was committed. A thousand records take etcd longer than the half second | Placement waits for the commits (10d1efb) | Reproduced in the simulator with a store that takes 1 s. On 1,000 machines: 2 moves, and 3.0% overhead |

So shards had been placed among the brokers admitted so far, and spent the run going home, four at a time.
One host never showed it, because its store was quick and had cores to itself. The last run had other changes
too, so the cause is shown by the simulator and only borne out by the machines. Each move now logs its reason.
The two that remained came before the first frame: the coordinator's own broker, on a full core, was taken
for silent.

**The seeds started last.** In that run 99% of the ranks were launched within 0.7 s, but the three seeds took 6,
12 and 14 s to start their brokers, with their cores full. Every broker dialled each missing seed at each
tick, which is 10,000 refusals a second through the seed's tunnel. Ranks had been taught patience; brokers
had not. They now dial once a second at that size. That is by reading and arithmetic: the number of dials has a
test, but the gain has not been measured. The wait is capped at 1 s, since a restarted seed that hears no old
life for 2 s may assume a power cut.

**Checkpoints grow with the ranks.** One costs the coordinator about 70 µs for each rank, on these machines:
0.75 s in all. A broker could gather its ranks' marks for some milliseconds and send one packet. It was not
built, since no machines were left to measure it on, and a real model's checkpoint takes longer than that to write.

**The slowest rank.** On 300 machines the usual rank's exchange was 23 ms and the slowest's 361. Single packets
were held up for about 200 ms, and nearly all of TCP's retransmissions were needless, so they were late rather than
lost. The demo has no barrier, so one such delay travels from partner to partner for many steps. At 60 machines,
one put of 116 ms in step 11 raised the exchange from 35 to over 90 ms for the rest of the run.

**The floor was handicapped.** The bare-sockets probes used the hosts' default, BBR, where Gridlink sets
Reno. They now set it too. On these machines that did not make them quicker.
