# A starved broker was now and then never named

`known/59`

**Found by** the test suite, which failed in about one run of twelve on a loaded host.

**How it showed.** The coordinator's log had one acquittal, and no later inquiry.

**Cause.** As read from that log and the code: the speed test ended at its goal, which a starved broker can reach in one
turn on its core, and so never saw the starvation. The acquittal then raised the bar above the steady lateness for over
a minute.

**Fix.** The test watches the clock for its whole time. The bar's half-life begins at 4 s, and doubles while the
lateness lasts.

**Cost.** A round of tests takes 0.4 s, and a run that is always late is tested a few more times at first.

**Test.** `tests/cluster/test_starved_brokers.py`. `tests/launch/test_sick_machines.py` is unchanged.
