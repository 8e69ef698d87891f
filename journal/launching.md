# Starting, finding and stopping brokers

## Starting many

`up --brokers 250` must be quick, since scale studies do it often. Starting 250 interpreters that
only import the broker took 5.7 s on 32 busy cores. Importing once and forking takes the whole
command about 2 s (docs/commands.md has the figures), and the forks share their pages: 6 MB each,
against 13 MB when there are three. The forking is done by a fresh process, because the caller of
`up` may have threads.

Two things went wrong first:

- That process exited after forking, leaving the brokers to init. A container's init was slow to
  collect them, so `down` either left zombies or took 2.6 s. It now stays as their parent, and `down`
  takes under 1 s for 60.
- A signal during the forks made `up` clean up before the brokers existed. Each fork now holds a pipe
  open until it can be found, and `up` reads that pipe to its end even when interrupted.

## Finding them

A pid on a broker's card may be a stranger's after a reboot. A pid with its start time would be
safe, but leaves a gap between the fork and the record, and does not stop two brokers of one name.
A POSIX lock for each broker does both jobs, and `F_GETLK` gives the pid. SQLite needs the same
locks. They have been tried on local file systems only.

Comparing that pid with the one in the status was a wrong way to tell that a new life serves: the two
differ across pid namespaces, and `run` under `salloc` waited until its timeout. It compares cards now.

We trusted `psutil.Process` never to signal a reused pid. Then a fuzz test hung on a busy machine. The first guess was
its made-up broker, but the store's log and two lock files that were not emptied showed that two brokers had been
killed. One had the pid of a dead rank of another run, whose fault script cleaned up within 10 ms of the deaths. Once
psutil 7.2 has seen a process gone, it checks no more, and signals whichever has the pid. `down` had the same slip: it
watches its brokers end, for as long as the slowest takes, and then kills them all. `strays.send` now asks `is_running`
first. A pidfd would close the last microseconds too, but needs Linux 5.3. `process_iter` also remembers a pid's earlier
owner, so a supervisor could miss a stray; its cache is cleared. The tests choose pids in a namespace of their own.

## Slurm has one seed

Three etcd members would protect against the loss of a machine that ends the
job anyway: the first node runs the batch script. So the
first node's broker is the only seed, with SQLite in the shared folder, and its node restarts it.
The price is that no failover happens until that broker is back.

A step for each broker would be 1,000 `srun` processes, so there is one step, whose tasks each look
after their own broker. Steps run with `--mem=0`: by srun's manual, a step otherwise
takes the job's memory and the next waits. Brokers are named by number and not by node, so the next
job finds their data on any nodes.

Tried on Slurm 22.05 with four nodes in namespaces: `sbatch` and `salloc`, one to four nodes, a resume
on other nodes and on fewer, `scancel`, and a time limit shortened during the job. Not tried: cgroup
and CPU-binding plugins, and a network file system.

## Gridlink places the steps

At first Slurm found room for each component, with `--exact`. Two things broke that. `mpirun` starts its daemons in a step
on all the job's nodes, so a second one waited for the first to end. And in a job that had shrunk under `--no-kill`, the
controller logged "unable to update job's core use information due to job resizing", and kept the dead steps' CPUs: one
restarted step could start, but not two. `--overlap` cures both, but then all ranks sat on the same nodes.

So every step overlaps, and `layout.py` chooses the nodes. A command is not rewritten. Its environment describes a smaller
job, which is what each launcher reads: `SLURM_NODELIST` and `SLURM_TASKS_PER_NODE` for Open MPI, a host file for Hydra,
`SLURM_HOSTFILE` for srun. The price is that two components on one node cannot be bound to cores, so large ones get whole
nodes. Only Slurm can share out a node's GPUs, so those jobs keep `--exact`, and have no spares.

What went wrong on the way:

- Open MPI gives srun no `--nodelist` when it wants every node that it sees. srun then took the first lines of
  `SLURM_HOSTFILE`, and put two daemons on one node. Adding `--nodelist` by `plm_slurm_args` mended 4.1, but 5.0.11 did not
  pass it on. The file now begins with each node once.
- Open MPI forks the first node's ranks itself, outside any step, where `scancel --signal` does not reach.
  `ras_base_launch_orted_on_hn` puts them in one.

## Spares under Slurm

Slurm takes 300 s to call a node down. The coordinator knows within seconds, and already tells spares, so `run` asks it as
a spare would. Each spare node has a broker from the start, and also takes over the lost one's name, so that the shard comes
home to its ranks. The ranks do not wait for that: a file server may keep a dead node's lock for minutes.

- The seed's address was first Slurm's own, so that a login node could reach it. A node that lost only its fast link then
  went on answering, and its shard moved to and fro for as long as we watched. Brokers now dial the seed on the fast network, and
  `outer_seed` serves the login node.
- We assumed that Slurm ends a job which loses its first node. Under `--no-kill`, 22.05 kills the script, keeps the job, and
  lets it idle. The tests had missed it by losing that node without `--no-kill`. The other nodes' tasks now requeue the job
  once Slurm has dropped the node. They do not act on the seed's silence alone, which a cut-off node hears too.

Most of the stall is the wait to be sure that the broker is not merely restarting. Most of a requeue is `SlurmdTimeout`.

## Choosing the network

Names do not tell (`ib0`, `hsn0`, `bond1`), nor do link speeds: every veth claims 10 Gbit/s, and a container bridge has one
address on all nodes. Timing alone does not either, since one stream from Python fills neither 25 nor 200 Gbit/s. So
`networks.py` keeps the addresses that every node reaches, drops those that carry under half of the best rate in 0.15 s, and
then takes the highest link speed. On the test cluster it measured 119 MB/s for the link that is shaped to 1 Gbit/s, and
1,253 MB/s for the other.

## Files opened at start-up

Each broker leaves an empty file in a folder named for its host, so a rank opens its own card and no other. A Fortran rank
makes about a dozen path calls in the run folder. It still makes about 1,400 to import Python, numpy and Gridlink, whatever the number of nodes.

## How long up and down take

| Brokers | `up` | `down` |
| --- | --- | --- |
| 3 | 0.6 s | 0.3 s |
| 60 | 0.7 s | 0.4 s |
| 250 | 0.9 s | 0.6 s |

These are medians of three whole commands, with `--simulate-machines` and a new folder, on a 32-core
AMD EPYC virtual machine.

`down` sends the folder's remaining brokers SIGTERM, and SIGKILL after 60 s.

`down` on one machine stops the brokers of all. The seeds leave last, and wait up to 10 s for the others.
A broker that is cut off meanwhile stays until you run `down` on its own machine. If no coordinator
answers in 5 s, or 5 s for each 1,000 ranks of a larger run, `down` stops only its own machine's broker,
and says so.

## How a run under --share ends

| When | The commands |
| --- | --- |
| Every rank has exited with 0 | All exit with 0. `report` then works on the machine that stopped the run, a seed or one of the first three, which has `status.json` |
| A crash cannot be restarted | That machine prints the crash and stops the run. The others name that machine |
| `down` stops the run, or such a crash does | Those whose ranks had not finished exit with 1 |
| One gets SIGTERM | It ends its ranks and its broker. To the others that machine is lost |
| One whose ranks have finished was cut off as the run ended | It exits when it has found no seed for `timeouts.lost` |

## The advice of report

The advice keeps the models' total of ranks and assumes that each model's work divides evenly over any
number. Models that compute at the same time get ranks in proportion to their work. Models that take
turns, recognised by a step that lasts about the sum of their times, get them by its square root. If a
pure consumer sets the pace, the report says so instead.

`--plot FILE.svg` draws the timeline; pointing at a stretch gives its model time and the cause of any wait.
`gridlink run` samples the timeline into `DIR/history.jsonl`, each second at first and each minute in the end, but
at most once in a second for every 300 ranks. For a run that was started otherwise, `gridlink report --follow` samples until the run stops, and then reports.

## Stalls after losing a node under Slurm

`benchmarks/slurm_losses.sh` runs `examples/slurm/chain.sbatch` as an ordinary user, and kills each node in turn. These are the times
from the kill until both models have gone five more days, with all six nodes in namespaces on four busy cores. Every job
ended with the same bits.

| Lost | Open MPI 4.1 | MPICH 4.2 |
| --- | --- | --- |
| None | 0.3 s | 0.8 s |
| A node with ranks | 7.2 to 8.0 s | 5.9 to 8.0 s |
| The spare | 1.8 s | 1.7 s |
| The first, with Slurm's default timeout | 429 s | 429 s |
