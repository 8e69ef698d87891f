# Dense and `bilinear` runs on 300 machines

## The question

On 1,000 machines, a dense schedule of 0.4.0 gave no first frames, and its logs were lost. Past 256 of those machines, the first packet to a peer can take
seconds, which one host cannot show. So 300 is the smallest cluster that answers these:

1. Do dense and `bilinear` runs of this release give first frames there, with every value right?
2. Does the run go on when a machine is destroyed?
3. What does each phase cost? A run on 1,000 can be afforded once.

Four machines come first, to try the steps.

## The answers

**Yes: all three layouts gave first frames, and none of 23 billion values was wrong.** Each column is one run of the large demo, with ten ranks on each core. The first three ran 56677ff7,
and the last two had the fix below (8c5a0bb6). The 0.4.0 failure on 1,000 did not show, so its cause is still unknown. [Runs on 500](a-thousand-machines.md) later found a likely one.

| | Dense | `bilinear` | Blocks | Blocks, 299 | Dense, with a loss |
| --- | --- | --- | --- | --- | --- |
| First frames, from the commands' start; from the last `join`, s | 47; 7.1 | 29; 3.2 | 26; 2.8 | 26; 2.7 | 34; 7.1 |
| Exchange without a checkpoint, p50 and p99, ms | 1,024, 3,933 | 418, 866 | 392, 711 | 374, 728 | |
| One rank's exchange, p50 | 682 | 68 | 69 | 53 | |
| Processor ms for an exchange, in a machine's ranks; broker; all of it | 37; 118; 403 | 18; 30; 121 | 17; 29; 122 | 15; 29; 111 | |
| A middling broker's open files | 553 | 125 | 124 | 122 | |
| From the last step to the brokers' exit, s | 45 | 29 | **Over 220** | 12 | 12 |
| Elections; shard moves | 3; 29 | 3; 8 | 30; 75 | 1; 0 | 1; 18 |

The destroyed machine's shard moved after 1.6 s. The atmosphere's 1,603 ranks had frames again after 22 s, and the other models waited 28 s.

### What failed: the job could not end

In blocks, all steps were done after 70 s, and the run had not ended 220 s later. The three seeds' logs show a new coordinator about every 7 s.

Under `--share`, each machine's launcher reports its ranks' exits, and each such report needs a survey. One survey answered all 300, in a single turn, and each answer walked all 3,031 ranks
several times. The coordinator fell silent, and was replaced, it seems before it had committed, so that the launchers asked the next one too. The other two runs got through at the third coordinator.
On 1,000 machines that turn would have been eleven times as long.

`benchmarks.scale_coordinator` had missed it, since its stand-ins still spoke as launchers did before the policy moved into the coordinator. They now send real reports. Its clock is three times the processor time:

| The end | Longest turn, s | Busy, s |
| --- | --- | --- |
| 300 machines, as it was | 4.1 | 8.5 |
| 1,000, with a survey's ranks indexed once (under a profiler, at half that slowness) | 2.0 | 6.7 |
| 1,000, also with 64 answers a tick, and no walk over all shards in each report | 0.5 | 4.6 |

tests/cluster/test_many_launchers.py counts both.

### Moves with no fault

A dense run still moves shards. In the first, five brokers briefly passed for silent, and two for slow. Nine of its 29 moves only evened out the load afterwards, and
[those now wait](a-shard-that-is-chased.md#a-copy-that-comes-back). That change has not run on separate machines. The likely cause of the silences is a full core: a dense exchange takes 403 ms of an average one, the slowest machines
have half that speed, and `top` showed 14–19% stolen by the host. While such a shard moves, ranks log that it "cannot be reached through its brokers".

### The roofline

In blocks, the exchange is its tail. A middling rank takes 53 ms, and its machine's ranks and broker use 44. But one put in a thousand takes 271 ms, on other machines from step to step,
and each exchange has 2,990. Retransmission timeouts are not the cause: there was one in two exchanges. An earlier release took 260 ms on 500 other machines, so these runs show no gain, and cannot rank the two.

Dense is bound by the core. Gridlink uses 155 ms of it, and the whole machine 403, with the tunnel and the demo's checks. Twice that, for the slowest machine, is most of the 1,024 ms.
At 1,000 machines there are 3.3 times as many partners, so expect about 3 s. Half of 770 ms is out of these machines' reach, unless bundles go [in two hops](../benchmarks/README.md#scale).

On one host, a dense partner costs a broker 130–200 µs a step, where the aim is 60. A profile with 24 partners shows no hot spot. The first thread's largest parts are
sending (44% of its turns' samples) and timers (41%), and the cursors' logic is under a tenth. That host was at load 80, and a slower step has more timers in it, so the figure is an upper bound.
Each partner still costs about one bundle and a tenth of a report. Nothing was changed.

## The steps for 1,000

Every host has this checkout, with `.venv` and `.tools/bin/etcd`. `HOSTS` lists them, `I` is a host's line from 0, `D` is a folder on its disk, and `L` one for logs. `D/token` has the same secret on all, with mode 600.
On each host, in the background:

    bash benchmarks/scale_host.sh build
    run="bash benchmarks/scale_host.sh run $HOSTS $I $D $L"
    steady="--size large --exchanges 24 --step-seconds --one-job"
    PATIENCE=420 $run blocks --layouts blocks $steady
    PATIENCE=600 $run dense --layouts dense $steady
    PATIENCE=720 $run loss --size large --layouts dense --spare --lose 700 --steps 48 --step-seconds 0.3

1. Watch the last host, whose `L/NAME.out` gets each run's figures. If a run passes its usual time, read the logs of the first three hosts, in `D/NAME/*/logs/`. A run that hangs costs its whole patience.
2. Wait on host 700 until `L/loss.out` says that it may be destroyed, and destroy it. There are 49 steps left then, which took 70 s on 300.
3. When the last host has `L/loss.rc`, pack its `D/*/*/gathered/m*/*.log`, which are all the hosts' logs, and fetch that. It was 22 kB for the brokers' and launchers' logs of three runs.

Whatever the size, first try the commit on four machines. That took 5 minutes.

| Phase | On 300, measured: minutes; core-hours | On 1,000, estimated |
| --- | --- | --- |
| Starting the machines | 3.3; 16 | 11; 180 |
| Copying the checkout, with a `.venv` of 858 MB | 3.1; 16 | 9; 145 |
| The build, on the slowest | 1.6; 8 | 1.7; 28 |
| Blocks | 1.7; 9 | 3; 50 |
| Dense | 3.3; 16 | 5; 85 |
| Dense with a loss | 3.2; 16 | 6; 100 |
| All | 16; 81 | 36; 590 |

The test packages are over half of that `.venv`, so one without them should spare about 80 core-hours. The loss run checks every value of a dense schedule too, so the plain dense run is needed only for its exchange.
These runs took 133 core-hours in all, with `bilinear`, the hung run and a second build.
