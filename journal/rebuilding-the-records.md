# Rebuilding the coordinator's records

`failures/07`: a chassis with all three seeds was lost, with their disks. Every shard still had a copy, but the run
could never go on. A shard's log does not say who its last holders were, which consumers had detached, or which weights serve which read.

## The choice

Each broker with a folder of its own now keeps the records that it follows in one file. `gridlink recover` has the
coordinator of the new, empty store merge those files, write the result, and step down. The next coordinator sees an ordinary
power cut or, if the holders have lived on, an ordinary change of coordinator. So no rule of placement changed, and no model.

| Not chosen | Why |
| --- | --- |
| Infer the records from the shards' logs alone | A former holder's old copy would pass for the newest |
| Put the records into each log record, beside `Witnessed` | A component's record names every shard, and each synced put would carry it |
| Write the file before obeying an update | Every failover and checkpoint would wait for a disk, perhaps a stuck one |
| Rebuild without being asked | One disk left from an abandoned run would bring that run back |
| A mark that `recover` leaves on a stopped disk | It cannot save ranks that still run, and it would linger |

- **The newest wins.** The run and its components come whole from one broker, by generation, term and batch. Each placement
  comes from whoever has its latest epoch. The files may lag by a second; [the logs mend that](old-records.md).
- **Every last holder must have come**, since an absent one may know of a later move.
- **Half a rebuild counts as none.** etcd takes 128 operations at a time, so a key brackets the writes.
- **A run is named by its first rank**, no longer by its first broker. Otherwise the new seeds would stamp their disks
  as another run's, and refuse the living holders' greetings. The price is with `--etcd`: a run that no rank has ever joined
  needs a new token if its seeds move.

A run that 0.5.0 left has no such files until it has had one job.

## Copies that may be old

A job on four machines took a checkpoint at t=10, and the next, on the three seeds alone, one at t=20. The seeds then lost their disks.
`recover` went back to t=10 in silence. Nothing later exists anywhere, so the fault is only the silence. The fourth disk has the same
bytes whether or not the second job ran.

| Rule | Verdict |
| --- | --- |
| Never go on with the voters alone | No. It turns the loss of one machine of four into a stop |
| Refuse unless each producer has a shard whose holders are all here, and so cannot have moved | Safe, but it refused all six tests of five machines, whose far holders are seeds. So it would refuse `failures/07` itself |
| **Likewise, unless the broker with the newest copy was at work when it lost its coordinator** | Built. The refusal names the checkpoints, and `--go-back` accepts them |

A broker cannot tell lost voters from a partition. So if the voters' side goes on alone behind one, and then loses every disk, `recover`
still goes back without asking. It names the checkpoints that it has found, so that a user can notice.

| Idea | Why it fails |
| --- | --- |
| Believe only a connection that was reset, and not one that fell silent | A lost chassis is silent too, so `failures/07` would be refused |
| Note that the broker itself was frozen | It needs a threshold, and tells nothing of a partition |

## What stays open

Without `--share`, a rank may join three empty seeds before any old holder has come. All that is running then is the same,
byte for byte, as at a first start, which must succeed. So no rule can refuse one and allow the other.

| Idea | Why it fails |
| --- | --- |
| Wait some seconds before a first join | It delays every new run, and a holder can be later still |
| Note beside the token that it was used | The note is lost with the seed, and one token may serve many runs |
| Require `--new` at a first start | It breaks every documented command, and a job script that is run again repeats it |
| Look for the other machines | Their addresses were on the lost disks |
| Note the run outside its folder, as in the user's home | Emptying the folders is also how a user starts afresh |
| Fail the new run when the old disk comes | One leftover disk would end a sound run, however far it had come |

The mistake destroys nothing. The old disk is refused and left as it is, and its broker exits with 1. Once the seeds are emptied again,
`recover` brings the old run back: `test_a_run_is_rebuilt_though_its_new_seeds_had_begun_another`.

The exception for brokers that outlived their coordinator [has since been deleted](bugs/voters-15-recover-took-an-old-copy-for-the-last.md), which closes the case of the partition above.
