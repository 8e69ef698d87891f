# Slow machines, and quick recovery

In 0.3.0 a far holder capped at 20 Mbit/s kept its shard for 12 s, until its pings were lost in its queue, and status blamed the
ranks. After a machine's loss a spare waited 12 s.

The figures are from `python -m tests.launch.sick_run STORY FOLDER`: six network namespaces with links of 800 Mbit/s, and 6 MB a
step from each ocean machine. Each is one run, on a 32-core host with a load of 15 to 40. [Separate machines](separate-machines.md) came later.

| Story | Result |
| --- | --- |
| `network`: a far holder falls to 40 Mbit/s | Left after 1.7 s. Puts took 0.03 s, then 0.3 and 1.3, then 0.03 again |
| `processor`: its broker runs 10 ms in every 200 | Left after 3.4 s, with one wrong acquittal |
| `everyone`: all links fall to 40 Mbit/s | Nobody named and nothing moved, after nine inquiries |
| `destroyed` | The spare acts after 4.7 s, and all ranks step after 8.6 s, start-up included. The longest put takes 2.2 s |

## What tells that a machine is slow

| Signal | Why not, or why |
| --- | --- |
| The rate at which far receives pieces, or `TCP_INFO` | It is as low when the sender is slow. A machine that has been left receives nothing, so could never be cleared |
| Moving the copy, to see whether that helps | If the ranks' own machine is the slow one, its whole backlog crosses the slow link |
| **A late put, and then a test of both ends** | The rank is waiting anyway, so the usual step and an idle broker do nothing |

Only the last was built. The test counts all bytes on the machine's network cards, so that a healthy link that is full of pieces
passes. The standard is set anew in each round by two other machines, so all may slow down at once.

The first version reported a put after 0.25 s. The starved broker made every put take 0.2 s, and was missed for 50 steps. At 0.1 s,
a busy run would be tested all the time. So each acquittal raises a bar by up to 0.2 s, which halves in two minutes. Puts that are
late twice running have their own bar, or a slow checkpoint would hide a slow machine.

## When a machine is known to be gone

Silence for 1.4 s moves a shard, which is cheap to undo. A spare costs a replay from the checkpoint, so it waits until a partner's
kernel has had no answer for 4 s, and the coordinator hears nothing either. A frozen or restarting broker's kernel still answers.

Restarted ranks plan nothing, which the simulator checks. In the demo on 12 namespaces they were launched 4.1 to 4.5 s after the
coordinator noticed the loss, and had frames 0.2 s after they called `join`. In `benchmarks.scale_coordinator`, the claims of 5,000 restarted ranks
take 1.2 s.

## Copying ahead

Puts wait while a new holder copies the shard. If the shard still works and its source holds over 128 MiB, the next holder now
fetches the blobs first. In the story `backlog`, with 360 MB kept for a checkpoint, one put took 4.9 s. Now four take 0.9 to 1.4 s, which is the slow
holder's pace, and the shard is back at full speed no sooner: after 4.6 s. Under a drain, where no holder is slow, the wait should all but vanish; that was not timed.

At first a copy whose move never came was kept for a minute. The simulator called that a leak in 16 seeds of 371, so the coordinator now cancels it.

## Left

- A slow machine stays the coordinator, if it is that, and stays a deputy.
- A machine whose puts still take under 0.1 s is not noticed.

## The thresholds

| Slow | How it is found |
| --- | --- |
| Network or processor | A put takes over 0.1 s. Both of its holders then exchange filler with other brokers, and one repeatedly reaches under a fifth of the others' speed |
| Disk | A write is 2 s later than 10 MB/s would make it. One that is 10 s later than 1 MB/s counts as a failed disk. One that is 0.2 s late has the disk [compared with others](bugs/reads31-06-a-slow-far-disk-slows-every-get.md) |

At most a quarter of the machines are named, so nothing moves when all are slow. A machine is tried again after 15 s,
and twice as long after each relapse. On six network namespaces of one host, a far holder whose link fell from 800 to
40 Mbit/s was left after 1.7 s (`python -m tests.launch.sick_run network FOLDER`).

## A starved broker that passed its test

In one run of the suite, a broker that had a twentieth of its core was never named. It was acquitted twice, and the bar then stood above its steady 0.2 s.
The test counts all that a machine's network carries, and its kernel goes on taking in pieces while the broker is stopped; we inferred that cause from the log and the code.
Now a round that a broker passes while starved settles nothing, and is repeated, up to twelve times. This was not tried on separate machines.
In the next run it was named, but for its network, since the last round alone decided that. Now the majority of its rounds does.
