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

## Slurm has one seed

Three etcd members need three nodes, and would protect against the loss of a machine that ends the
job anyway: Slurm stops a job when a node fails, and the first node runs the batch script. So the
first node's broker is the only seed, with SQLite in the shared folder, and its node restarts it.
The price is that no failover happens until that broker is back.

Could a job carry on without a node, under `sbatch --no-kill`? Only then would three seeds be worth
anything, and never for the first node. On Slurm 22.05, with 10 ranks on four nodes of four CPUs, the
brokers failed over within 2 s and Slurm killed both components' steps. Their restarts then waited for
ever: the controller logged "unable to update job's core use information due to job resizing", and
kept the dead steps' CPUs. One such step could start again, but not two. `--overlap` starts them, but
lets ranks share CPUs for the rest of the job. So `run` now leaves a job that has shrunk, as it does at
the time limit. Requeuing after the loss of the seed's own node worked unchanged, and both have tests.

A step for each broker would be 1,000 `srun` processes, so there is one step, whose tasks each look
after their own broker. Components run with `--exact --mem=0`: by srun's manual, a step otherwise
takes the job's memory and the next waits. Brokers are named by number and not by node, so the next
job finds their data on any nodes.

Tried on Slurm 22.05 with four nodes in namespaces: `sbatch` and `salloc`, one to four nodes, a resume
on other nodes and on fewer, `scancel`, and a time limit shortened during the job. Not tried: cgroup
and CPU-binding plugins, and a network file system.
