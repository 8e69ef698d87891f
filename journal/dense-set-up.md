# The set-up of a dense schedule

## The problem

On a dense schedule every pair of machines talks, and each pair cost the brokers 4.3 ms before the first frames. The one dense run on 995
machines gave no first frames in two minutes, and its logs were not saved. Just before it, brokers had outlived SIGTERM by minutes.

## The cost of a pair

The measure is the brokers' processor time up to the first frames, on 64 machines of ten ranks on one host: rows against columns, less
blocks, for each coupling's pair of machines. The host was overloaded, so single runs vary widely. They took turns.

| ms for each pair | Runs | The old code, in turns |
| --- | --- | --- |
| With rows planned once | 3.6, 3.2, 3.7 | 10.9, 4.9, 4.3 |
| And cheaper answers and tables | 2.6, 1.1, 1.7 | 4.9, 6.2, 5.1 |

Blocks took a broker 145 to 163 ms, where the old code took 123 to 148, and that flatters the difference. Dense alone fell from 287–326 ms
to 196–246. The parts were timed by wrapping each job:

| Change | Its jobs' ms for each pair |
| --- | --- |
| Rows are planned when the last consumer shard has subscribed, not at each tick. One pass splits all tables | 2.66 to 0.08 |
| A job answers up to 32 queries. Small answers are not deflated, large boxes keep their bins, and a plan's tables are cut from one list of keys | 1.38 to 0.94, and about 0.1 less in handing jobs over |

In `tests/plan`, the new split and the new tables were compared with the old ones byte for byte. No other cost stands out: reading, writing
and turns take about 2 ms, for the pair and for its ranks together.

## No first frames on 995 machines

Three things were found first that get worse with size. The likely cause came later, and is in the next section.

- **A survey stalled the coordinator.** When a call has waited a second, each waiting rank named every shard that it lacked, and each producer
  shard every rank that waited. Built from made-up reports of 400 and 536 machines, one coupling's survey had 32 MB, and took 2.1 and 3.8 s in a
  single turn. The seeds replace a coordinator that is silent for 2.5 s at that size, and every broker then registers anew. Now a machine names its
  shards once, and edges with the same waiters are merged: 9.5 MB and 0.27 s. While plans were still being made, 26 MB became 3.
- **One turn dialled every partner.** Dialling gives up the GIL several times. Beside two busy planning threads, 900 dials took 0.3 to 1.5 s on four
  cores, and a broker passes for dead after 1.1 s. On one core they took 0.07 s, so this is not what struck those machines. A turn now asks 64 shards.
- **Moves feed on each other.** On one host, 256 brokers had their first frames in 18 s, with 13 moves. With 400, at a load of 570, it took 56 s
  and 548 moves. Each move has every partner send its table again.

The broker of a machine that was still ending the run before would also have held the benchmark's fixed port. One missing machine is enough.

## A storm of redialling

On those machines, the first packet to a peer can take seconds. Every connection had the timeouts that suit heartbeats: 4 s to connect, and an end after
one lost probe. A broken one brought a second connection for pings, as frail as the first, and after a second a tunnel, which is two more. When the
pings' connection timed out, it closed the others. So with N² connections, lateness made more lateness. One host has no late packets, and hid that.

These are single runs of 400 dense brokers and 4,000 ranks, in a network namespace of one shared host:

| | First frames | Shard moves | Holders tried by tunnel |
| --- | --- | --- | --- |
| Before, with no loss | 17 s | 9 | 0 |
| Before, with 3% of packets dropped | None in 170 s. `down` had not ended six minutes later | 936 | 18,094 |
| With rare probes and the respite, and that loss | 23 s | 10 | 0 |
| With patient pings too, that loss, and no network at all for 26 s | 24 s after its return | 511 | 2,668 |

- **Rare probes.** A broker that follows 100 shards or more has its kernel check each connection only every N/25 s, and at most every 20. It tells the other
  end to do the same. Heartbeats keep their own connections and timeouts. So a lost machine is noticed as soon as before, but a silent partition
  between two brokers that share no shard takes up to 25 s, not 5.
- **Patient pings.** Their connections are probed as rarely. For every 16 holders in doubt, each gets another second before a tunnel is dug.
- **The respite** is below.

The changes were not timed apart. The last row's moves are mostly new epochs on the same holders, whose logs' connections had timed out.

## SIGTERM

Machines that all get SIGTERM leave over some seconds, and to the coordinator each is a crash. It moved their shards to those that were left, which
must write all that they hold before they go. On 120 namespaces, which left within 2 s, it made 197 moves. The slower machines of the large run had longer to
heap shards on the last 120. That is the likely cause, but their logs are gone.

Now, in a run of over 16 brokers, each loss past the third within 15 s gives all absent brokers another 0.5 s to come back, up to 8 s. The same stop,
of a dense layout, made 2 moves. The price is that a lost rack fails over up to 8 s later. Counting only suspects that turn out to be alive would spare the
rack, but would do nothing for a stop. A broker that says it is leaving would come too late, since its supervisor first ends the ranks.

These were ruled out earlier on one host:

| Guess | Seconds until all had left |
| --- | --- |
| Closing many connections: 256 and 400 dense brokers | 1.4, 3.1 |
| A seed's etcd waits for a quorum: six shares with their own folders | 2.6 |
| A machine waits for seeds that were killed, or that left while it was frozen | 5.4, 7.1 |
| That wait grows with the run: the same with 10,000 more ranks declared | 4.6, 7.1 |
