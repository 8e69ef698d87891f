# A full-size chaos run was called hung

`K57`

**Found by** the last check of 0.6.0, and explained by an independent tester (a model) of full-size and long runs.

**How it showed.** `tests.chaos --halvard --hasty --failovers 1` gave no verdict twice, and then a false failure.

**Cause.** The test's fault. Its last 336 steps take 140 s at that size, and it allowed 120 s. The checker then worked for minutes in
silence.

**Fix.** That one load gets those 140 s on top. Every other has 120 s, as before. The workload is the same. A line says that the check has begun.

**What failed.** The first fix began the 120 s anew at each step, for every load. A second reader saw that a run which only crawled would pass.

**Cost.** None.

**Test.** The chaos runs themselves. At 3fd3cbdb that command took 10.5 minutes on 32 cores, and every promise held in 599,040 puts and
958,152 gets.
