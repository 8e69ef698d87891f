# A stand-in whose vectors name an angle could not resume

`values2/10`

**Found by** an independent tester (a model) of the fixes to values and files.

**How it showed.** Its second job, after the upgrade, was refused for having another grid.

**Cause.** The fix of `clients1/17` gave its grid an angle. The grid of 0.4.0 was remade by `Grid.from_file`, which has
another mask if cells come and go.

**Fix.** A refused stand-in reads its files once more as 0.4.0 did, with the run's mask, and joins with a warning if the
run has those digests.

**Cost.** Its vectors stay unturned in that run, as they were.

**Test.** `tests/runs/test_what_0_4_0_began_goes_on.py`, on a folder that 0.4.0 wrote.

At first it asked the brokers before reading the files, so with no broker a bad file was refused only after a long wait.
