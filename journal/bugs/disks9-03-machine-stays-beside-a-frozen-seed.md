# A machine that had heard of the end stayed for as long as a seed was frozen

`disks9/03`

**Found by** a developer (a model), who was following a reader's lead that a spare loops beside a frozen seed.

**How it showed.** A `--share` machine's ranks had finished, and its broker was starting again as the run ended. Its command never left.

**Cause.** It left only once no seed's port was open, and the kernel keeps a frozen seed's open.

**Fix.** Once it has heard of the end, it stays only while a coordinator says that it is still stopping the run.

**The lead itself** gave no bug. A spare that hears of the end leaves within `timeouts.lost`. If two seeds are dead and the third is frozen, it
waits and warns, which is right: that run goes on if the seeds return.

**Cost.** None.

**Test.** `test_so_does_a_machine_whose_broker_missed_the_end`, in `tests/launch/test_hearing_of_the_end.py`. The spare's test beside it passes
without the fix too.
