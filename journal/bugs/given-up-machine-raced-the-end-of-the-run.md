# A machine whose broker was given up raced the end of the run

**Found by** a developer (a model) who ran the tests with random pauses between their lines.

**How it showed.** `tests/launch/test_ousted_broker_with_a_share.py` failed once: every rank had finished, and all four machines exited with 1.
With a model that takes seconds to exit after its close, that was common. No data was lost.

**Cause.** There were two races, if the run's last rank was on that machine.

1. A seed that looked between the rank's close and the report of its exit took the machine for dead, and stopped the run as failed at once.
2. A seed that looked just after that report ended the run. The machine's next word, that all its ranks had finished, then went unheard, so it exited with 1.

**Fix.** The seeds wait `lost` for the report, as they do for a lost machine. A machine whose broker has left exits with 0 once its ranks' exits have been heard.

**Wrong guess.** Taking the refusal of that last word for its receipt was not enough: the seeds may be gone by then. Three of five tries still failed.

**Cost.** If such a machine is really dead, and nothing else is left to run, the run fails after `lost` instead of at once.

**Test.** The same one, with either word held back. Both cases failed without the fix.

**Later: `core14/05`.** An independent tester (a model) who tried this fix found that the run still ends as failed if its last rank is on a drained
machine, and exits over `lost` after its close. That machine then asks the departed seeds for minutes. With its broker gone, the seeds hear nothing of its
supervisor, and cannot tell it from a dead one. No data is lost. It now sends [signs of life](../lost-nodes.md#a-machine-with-no-broker).
The test is in `tests/launch/test_lost_shares.py`.
