# Machines with different map files were let in

`leads/06`

**Found by** an independent tester (a model), following earlier leads.

**How it showed.** Two ranks read the same cells of one step and got different values, each by its own machine's map.

**Cause.** Machines compared only the base name of a map file.

**Fix.** Machines with folders of their own enlist with *terms*, which include each map's digest. Since the odd machine
may be the elected seed, a new coordinator waits until a second seed agrees, and leaves if the other two agree against
it.

**Cost.** With `--etcd`, a seed that starts alone waits up to 10 s for a second.

**Test.** `tests/launch/test_machines_that_disagree.py`.
