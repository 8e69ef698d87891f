# The simulator

## The problem

Most of the handling of failures is about moments a millisecond wide, in which two things go wrong at
once. Real processes reach a few of them a minute, and never the same one twice. We wanted
thousands a minute, each repeatable from a number, in the code that ships.

    python -m tests.simulator --seeds 10000 --jobs 8
    python -m tests.simulator --first 2839 --trace     # every message of one seed

## What is real

| Production code | Simulated |
| --- | --- |
| `Node`, with replication, storage, planning and folding | the event loop, thread pools and disk |
| election and coordinator | the metadata store: a dictionary that can be out of reach |
| `Link`, `Session`, `Connection`, direct routes, the progress thread, `down`, `drain` | sockets, threads (greenlets) and the clock |
| message encoding, words, slots, the board, the data plane | framing and TCP: ordered, delayed, cut short, timed out |

Framing, authentication, TLS, `FolderDisk`, SQLite, etcd and `gridlink run` are not exercised.
Jobs run between events, so races between a broker's threads are not either, nor is weak memory ordering.

## Choices

- **Greenlets, not a model of the client.** Half of the protocol is the client's retries. With
  greenlets its blocking code runs as it is, and two of the bugs below were in it.
- **The referee judges what ranks saw.** It has its own weights, and gives each life of a producer
  other random values, so a read shows which put it was made from. Only three things are checked
  inside the brokers: that two of them have a piece, that storage is bounded, and that none reports
  damage that its disk does not have.
- **Half of the faults strike as a chosen kind of message is sent**, at its sender or receiver.
- **Errors must be earned.** `PeerLost` and `NotSaved` pass only if faults have lasted for `lost`,
  and `Deadlock` never does. A tenth of the seeds may destroy a shard's last copy. Those that do
  must still end, in right values or explicit errors.
- **The collector is off** but for a broker's own sweeps, or the freeing of a blob would move the
  memory meter at random. That also showed the pieces that reference cycles kept.

Two sets in the broker were iterated in hash order, and became dictionaries. A test compares the
messages of eight seeds between two processes with different hash seeds.

## Taking the rules out

`test_rules.py` has 14 scripts for the 11 rules on which the protocol's safety rests. Each passes, and each ends in the breach
that it names when its rule is patched out. Random seeds alone found 8 of the 13 mutations within
150 seeds, so the scripts are not redundant. The five that they missed are a differing replay sent
directly, a repeat acknowledged by the head, a withdrawn mark kept, a disk trusted whatever its
age, and the missing storage check. The last two need conditions that the seeds all but never draw.

The mutation for means, a copy without its total, ends in the data plane's own count of the
window, not in a wrong value. The rules for etcd's members and for the digest in a frame are
outside the simulator.

## What it found

| Sequence | Result |
| --- | --- |
| One disk rots; a drain or a wrong suspicion seeds from it | the sound copy was erased |
| A spilled mean rots; the partner has folded it into other bytes | `DataLost` with a sound copy at hand |
| After a power cut, the newest disk is the damaged one | the same |
| After a power cut, holders come back later than `lost` | the shard was declared lost, with both disks intact |
| A rank dies just after a get that its put had asked for | its next read was refused |
| The least loaded broker is the shard's own | the shard moved to and fro for ever |
| A broker dies during a drain, leaving no other partner | the shard waited for ever |
| A consumer's plan fails, or a shard that it needs is lost | a call waited for ever |
| A broker that was asked for a blob comes back on its old port | seeding waited for ever |
| Reads were released before a power cut | a false `Deadlock` |
| A guest's join overtakes its record | an exception in a holder |
| One flipped bit in a file's format field | the broker refused to start |
| A failover, or an erase during a write | old pieces stayed in memory, or on disk |

## Wrong guesses

Many early reports were the simulator's own: an audit made while a shard was still moving, a model
that restarted its puts and gets at times that no model could, a rank that waited in its own barrier
and so never heard that it was fenced. A packet whose slot is written again while it waits looked
like corruption, but its digest fails and the holders deliver, so the network now does just that.

Line coverage showed that one flipped bit a file almost never hit a blob that was needed. Heavier
rot, and lowering the thresholds that only large pieces reach, each brought new paths in.

## Inside a commit and a read

A commit and a read of the board race with the near holder, so faults between events could not reach them.
`preemption.py` counts function starts, returns from C and accesses to shared words with a profile
hook, and freezes the process or raises at a chosen one. `test_preemption.py` tries every point in
turn, while near seals or dies, the rank is killed or replaced, or the board's line is reused.
`test_step.py` has a script and a mutation for the step's other rules. One has no mutation: that a sealed far holder
stops answering. It tells the rank of the new epoch first, on the same connection, so no script got a commit out of it.

| Found | By | Mend |
| --- | --- | --- |
| Two models that lost the notes of their last reads restarted with puts that each waited for the other's read | a harsh seed | A put that is held past a read vouches for that read |
| An interrupt in a receipt's `wait` hid `ReplayMismatch` from the next try | a harsh seed | The receipt raises it each time |
| An interrupt as a put raised `ReplayMismatch` left the put impossible to repeat | trying each point | The handler calls nothing |
| A shard's only holder, back from a one-way cut, went unused for 15 s, as it had quarrelled with every partner | a harsh, varied seed | A shard without holders ignores quarrels |
| A stray write to a segment's count of commits kept the broker in a loop | the fuzzer | No more commits than slots |

Under AddressSanitizer and UBSan, 10,000 torn bundles, and 600 that another process rewrote all the
while, gave no report. The kernels copy a block's description before they check it.

## What the referee lets pass

- A read counts as made once it is noted, though its rank is killed or interrupted before the get returns.
- If both disks of a durable shard go back in time, only a rank that lived on can show it, and it
  gets `DataLost` as it attaches. A restarted rank may put a step again with other values.
- A power cut may take reads that were only in memory. Reads made since it are checked like any others.
- An error, or the drop of a guest, is timed from the start of any trouble, which may be felt for some seconds after its end.
  If a shard was starting or moving just then, it is timed from a second earlier.
  Past the promise a trouble need not end, and `DataLost` may come at any time.
- A consumer that is detached or closing is not held to `max_behind`.
- A disk that is full as a registration is sealed refuses that component.

## Fresh seeds, and harsh ones

The first three runs of 10,000 seeds found two, three and one bugs. Ordinary seeds then became poor
hunting: 79,000 more gave two failures. With 10 to 30 faults close together, 30,000 seeds gave eleven,
mostly where one recovery overlaps another.
Seeds shift with every change of the protocol, so each of these bugs has a scripted story.

| What went wrong | The rule now |
| --- | --- |
| Credit overtook the release that made room for it, and each failover kept one more read | Credit goes by way of the tail |
| Copies of one `drain` got different answers | A refusal is committed under the command's number |
| A drained broker was given shards, and then exited | It stays while it is needed |
| A synced shard went on from one damaged disk, while its other holder was only cut off | It waits for both |
| A damaged copy displaced a sound one that was cut off | It waits until that life is known to be over |
| Restarting each coordinator in turn, or a shard that was still recovering, looked like a power cut | A false alarm leaves no mark, and only running shards count |
| A dead life's late enlistment retired its successor | The later start is heard |
| A put waited for ever for a failed plan, or for a guest that was detached already | It gets the plan's error; only live guests are blamed |
| Both disks went back in time, and a rank in a get was told of a deadlock | A rank says what it has saved as it attaches |

The two rules of waiting cost availability: someone must start a broker of the missing name. The other
choice was to document the loss and have the referee allow it, as it had done for a rotten disk with a
cut. That allowance had hidden the second bug.

One report was the simulator's own: it audited memory 0.3 s after a broker had heard of a move, and the
broker frees an ended epoch after 0.6 s. Rest now counts from when the last broker hears.

## Checking the checks

A second reading of the chaos run and the simulator found that each could not see some things.

| Blind spot | What was changed | What that found |
| --- | --- | --- |
| Values and masks were compared in 24 to 96 cells of a frame | All cells count, by their number and integral | Nothing |
| The Halvard load was in strips, and never had running totals | Blocks, and `--dense`. Each run says which paths it reached | Nothing in the data. `gridlink plan` hung if a shard moved as it asked |
| Three ranks at most: 10 of 60 seeds had two deputies, and none a rank over land | `--dense`: 53 and 14 of 60 | A rank that a consumer did not need was released only in a lull. It kept 1.4 GB where `plan` allowed 9 MB |
| No skipped read was tried after a `down` that came with any other fault | Only a `down` that reached neither holder excuses one | Nothing |
| Supervised runs were killed, and never finished | `--endings` | A seed stopped the run under a rank that was being restarted, in two ways |

One fresh seed showed a damaged disk doing more harm than an empty one. A holder had spilled before any checkpoint,
the power failed, and the shard went on from that file alone, to raise `DataLost` for good.

What was meant as the last check had 589 real faults without a breach, but its 15,000 seeds found two more.

| What went wrong | The rule now |
| --- | --- |
| `down` came in a failover, and took the floor from the new epoch's stamp. The other holder's equal copy was then too old | An epoch that never became active does not raise the floor. `down` also waits 2 s for a silent broker or a full disk |
| A power cut brought released reads back, and a get refused the read that `next_time` had given | What `next_time` said stands |

A rank that crashes after its close can still lose the race with the end of a run under `--share`. The seeds go by the
ranks' closes, and a full cure needs every supervisor to say that it has finished.

## Two seeds that were left failing

Seeds 4900489 and 4901418 (`--harsh --varied --dense`, at 8d9e8c3) had one cause, in the referee. A greedy rank made a real
deadlock, after more had failed than is survived. In such a seed the ranks leave on an error, and do not try again. A rank that
leaves passes its cause on, as promised, so whoever waits for it later gets the same `Deadlock`.

| Seed | The cycle was reported | Passed on by | To | At |
| --- | --- | --- | --- | --- |
| 4900489 | 49.7 s | air 3, which had left | air 2, after five more steps | 57.1 s |
| 4901418 | 72.4 s | air 0, which had left | ocean 2, after eight puts that it owed | 80.5 s |

The referee allowed a `Deadlock` only for a few seconds after the greed. A longer allowance would have hidden false ones. It now
accepts a late one only if a rank has left on a `Deadlock` that was accepted, with the same component, rank and time, and has not
been started again. With that change alone, both seeds pass at 8d9e8c3.

## Going round a cut

A tunnel through a third broker is one more connection, so no ordering had to be argued anew. The
two-hop exchange could not serve, since its detours close with the direct connection. In network
namespaces with etcd, three cuts of 18 s between two machines each stalled a run for 5 to 9 s.

## A sweep after the step was rebuilt

What a seed does changes with the protocol. Two of these 3,250 failed, neither with a wrong value.

| Arguments | Simulated hours | Failed |
| --- | --- | --- |
| `--first 60000 --seeds 700` | 2 | None |
| `--first 20000 --seeds 700 --harsh` | 4 | None |
| `--first 40000 --seeds 1200 --varied` | 6 | 40755: a false `Deadlock`, now mended |
| `--first 30000 --seeds 300 --harsh --varied` | 3 | None |
| `--first 50000 --seeds 350 --harsh --varied --dense` | 5 | 50230: a false alarm about storage |

## Making 50,000 seeds affordable

A harsh seed took 1.3 s of processor time, and a worker 1.4 GB. Each simulated segment was 8 MB from `np.zeros`, which the
allocator cleared for real. As an anonymous mapping, a seed takes 0.87 s and a worker 100 MB. The rest of the profile is flat: the
collector has 6%, and no line more than 2%. With `--mixed` a seed takes 1.0 to 1.3 s.

| Seed, with `--harsh --mixed` | At | Breach | Cause |
| --- | --- | --- | --- |
| 1300470 | 2f4532e | A receipt raised `UsageError` | An interrupt took the place of its put's own error, which was not kept |
| 1310091, 1310224 | 43380e3 | Storage was unbounded | A floor stops at the producer's next cut, and rose again only when a cursor moved. After a power cut, a rank far behind its reader kept every step |
| 1310228 | 43380e3 | A put could not be made again after `NotSaved` | A second wait forgot that error at its start, and was then interrupted |
| 1312546 | 82fc1ae | A first get skipped three reads | A shard that had never served was carried into a new generation, and took itself to have forgotten calls |

The scripted cases run with seed 0. Under six other seeds all 39 keep the promises, and 38 always catch their mutant. That of a
zombie's read at a replaced near holder is caught under 16 seeds of 30: in two misses that were read, the producer's shard had moved too.
