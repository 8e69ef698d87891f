# Recovering together

## The problem

A model may restart alone, so every read was kept back to its checkpoint, and every put waited for its digest to reach two
disks. Brokers wrote 2.5 bytes for each byte put. For Halvard on 8 brokers, `plan` gave 708 GB a broker with monthly
restarts. Real coupled models all restart from one common set of files, and seldom to the same bits.

## The design

Cuts and rewinds existed. `storage.recover = "together"` makes them the only way back, and switches off what served the
other way: kept reads, the digest log, writing ahead, and syncing on one machine. It adds one rule: a model's rank joins
only if it has no checkpoint, put or read past the cut that it was told, and its shard has not come back from a disk.

| Question | Options | Choice |
| --- | --- | --- |
| Where the setting lives | In the run, or in each component | It resolves to a fourth value of `replay`. Every check of `replay == "exact"` then switches itself off, and it is editable between jobs, as `replay` is |
| Who refuses a join | The coordinator, or near | Near: only the shard knows the rank's puts. The join carries the cut that the coordinator told the rank, since near's own view of the cuts may be early or late |
| Who rewinds | The coordinator at each new job; a supervisor always; a supervisor if needed | The last. The first would make `up` and `down` forget steps. The second gives a century 1,200 histories, and under `--share` each late machine would rewind the others |
| How a supervisor knows | Let the join be refused; or ask the shards | It asks, since a model's start can take minutes. Under `--share` it asks only its own shard, or there would be N² questions. A refused join still leads to a rewind |
| Edits between cuts | Carry over what is left; or refuse | Refuse, naming `rewind`. The carryover assumes that reads are kept |
| Models that no input connects | Keep cuts without bound; or refuse | Refuse. Only inputs bound how far a producer can run ahead, and so how many cuts it must hold ready |

Two hazards showed while the model, `protocol/together.m`, was being written:

- The surviving models run on while a supervisor chooses the cut. A later cut can complete meanwhile, and a model then removes
  the older restart file. So `Rewind` names the last cut that its sender knew, and does nothing if there is a later one
  (`stale_cut`). `replay = "rewind"` shares the fix.
- A power cut under `together` leaves no digests. If the next job drops the setting, a replay cannot be compared, and `down`
  would have cleared the mark that says so. That mark, `untraced = "unkept"`, now ends only with a rewind.

With three faults the model holds in 10.0 and 37.8 million states, which take five minutes. `make model` uses two.

## What the first trials found

No read was wrong, but a run could be stranded or stopped:

| Fault | Cause | Remedy |
| --- | --- | --- |
| After a crash, the run could go back only to its beginning | A producer held 6 cuts ready. The guess was that overdue checkpoints bound every lead. They do not bound a model that reads its partner seldom, or two that only an archiver links | `cuts_apart`: the lead is the shortest path along inputs, in both directions. A sum over all inputs was simpler, but a monthly archive would then plan 150 daily cuts for models that exchange hourly. Holding the leader instead could deadlock a long lag |
| A crash cost two rewinds | A rank that was still starting joined the new history before it was ended | Tasks are ended before the rewind |
| The second loss of both copies ended the job | It passed for a crash "at the same step", and an archiver's restarts were never forgiven | Being turned away is no such crash, and a new cut forgives every component |
| A lost node cost a start that was refused | Only a crash led to a rewind | The decision is made where all restarts meet |
| No spare replaced a stand-in's node | Five places asked for `checkpoint_every` | `can_restart` |
| Models that gained checkpoints with the setting, but had not stopped level, went back to 0 | The edited run had no cut | Such an edit is refused |
| A job that lost a node, and the spare that held its copy, hung in the rewind | No job ended for a node without ranks | It ends with 75 if a shard waits for that node's broker |
| After a power cut, the viewer never joined, and held the run | It waited for its own registration, from a shard that had never been written | It then works its map out again |
| A rewind stood for over a minute (simulator) | It went on asking a shard that had been lost meanwhile | It stops asking |

Two limits remain. If both holders' nodes go silent under Slurm, the loss is not known until Slurm gives them up. And a model that
ends for good before the others ends the cuts, so each later crash goes back to its last checkpoint.

## Figures

With the shared file system frozen for 70 s, five Slurm nodes made 641 steps, whose slowest put took 0.07 s. A checkpoint
waited all 70 s, and then succeeded.

Single runs on a busy host. Two models that checkpoint every 24 of 49 steps write 0.48 bytes for each byte put, from 2.54.

Two models that exchange 0.13 MB hourly for 60 days filled at most 21, 12 and 8 MB of the brokers' disks, with checkpoints
2, 10 and 60 days apart. Recovering alone, they filled 45 MB at 2 days, and 439 MB at 30.
