# What broke on the way to a thousand brokers

Everything here was found on one 32-core host that other work shared. The figures are single runs.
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

An archiver of daily means is always waiting, so a healthy run was surveyed without pause. Past 100
brokers, a survey that finds only ranks that compute or have not joined is followed by a longer rest.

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

## No separate machines

Runs on 60, 250 and 1,000 machines were planned, and no machines could be had. One-host runs cannot stand
in for them: 32 cores are shared by all, so its curve is mostly the host filling up.
