# A memory budget that follows the machine

Under a backlog both holders grew alike towards `storage.memory`, so the out-of-memory killer took them together.

A limit that is read once would miss models that allocate after their broker has started. So each second the budget becomes half of
what the blobs use plus what is free, by the tightest of the machine and its cgroups. Brokers of one folder share the free memory.
Cached files count as free, or a model's output would force every step to disk.

A spill lets slots and the heap be used again, but returns little to the kernel. So the budget stops growth, and does not make room
for a model that grows later.

The tests give the reader a made-up cgroup tree, and real brokers a made-up figure. None runs under a real limit.

`failures/11` still fails. It kills a broker that has grown by 300 MB, but sets no limit, so the kernel reports ample free memory and no budget can
know of it.
