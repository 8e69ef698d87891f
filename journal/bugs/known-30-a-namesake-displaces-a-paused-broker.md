# A namesake displaced a paused broker, which then exited with 0

`known/30`

**Found by** a review of the known issues, by a model.

**How it showed.** A broker was paused for 3 s, and another was started under its name by mistake. The newcomer took the name.
The first exited with 0 when it woke, and said nothing.

**Cause.** `Namesakes` gave an incumbent 1.5 s, and a silent one none. A life that had been ended got the `Shutdown` of a run's end.

**Fix.** A newcomer with another machine or data folder is no restart, so it waits while the incumbent's connection lasts, for
up to 10 s or half of `lost`. The wait must end, since a new broker of the name is the remedy for a frozen machine. A broker that
has lost its name, or was given up, now exits with an error that says to whom.

**Cost.** That wait, to replace a frozen broker by hand. A spare does not wait. A machine that returns after it was replaced or
given up exits with 1.

**Test.** `tests/cluster/test_namesake_of_a_paused_broker.py`, and `test_one_that_wakes_and_has_lost_its_name_says_so`.
