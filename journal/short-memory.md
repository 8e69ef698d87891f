# A memory budget that follows the machine

Under a backlog both holders grew alike towards `storage.memory`, so the out-of-memory killer took them together.

A limit that is read once would miss models that allocate after their broker has started. So each second the budget becomes half of
what the blobs use plus what is free, by the tightest of the machine and its cgroups. Brokers of one folder share the free memory.
Cached files count as free, or a model's output would force every step to disk.

A spill let slots and the heap be used again, but returned little to the kernel, and so made no room for a model that grows later.
[Freed pages now go back](bugs/lines-05-read-steps-keep-their-pages.md).

## Under a real limit

Nine simulated Slurm nodes each had a cgroup of version 1. Version 2 has been tried only as a made-up tree.

| Pieces | Limit of each node | One look a second | Now |
| --- | --- | --- | --- |
| 1 MB, a backlog of 400, and then a node is lost | 300 MB above its use | No kill. The spare grew most, by 244 MB | No kill; 282 MB |
| 4 MB, as fast as they go | 700 MB from the start | No kill; 667 MB | Not run |
| The same | Set in mid-run to 300 MB above its use, as when a model allocates | 296 MB in one run. In the other **both holders were killed** within 4 s | No kill; 66 MB |

A node grew by 400 MB in under a second, so the budget was right but late. Growth itself now brings the next look: after a sixteenth of what was
free, or 16 MiB beyond the blobs' peak. A look takes 0.15 ms, and a steady run with ample memory makes no more of them than before.

`tests/runs/test_memory_limit.py` gives two holders 100 MiB. It failed in five of six runs before the change. A wrong guess: the simulator was
expected to show the fault by fast puts alone. Its free memory is exact, so it needs a limit that shrinks as well.

`failures/11` still fails. It kills a broker that has grown by 300 MB, but sets no limit, so the kernel reports ample free memory and no budget can
know of it.
