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

## What stays open

Without `--share`, a rank may join three empty seeds before any old holder has come. All that is running then is the same,
byte for byte, as at a first start, which must succeed. So no rule can refuse one and allow the other.

| Idea | Why it fails |
| --- | --- |
| Wait some seconds before a first join | It delays every new run, and a holder can be later still |
| Note beside the token that it was used | The note is lost with the seed, and one token may serve many runs |
| Require `--new` at a first start | It breaks every documented command, and a job script that is run again repeats it |
| Look for the other machines | Their addresses were on the lost disks |
