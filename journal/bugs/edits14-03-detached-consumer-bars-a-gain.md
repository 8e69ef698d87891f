# A detached consumer barred its producer's gain of `vectors`

`edits14/03`

**Found by** an independent tester (a model) of edits.

**How it showed.** A consumer that read only "u", on a grid with other axes, was detached. `up` then refused the output's gain of
`vectors` until that consumer had read a later frame, which it never would.

**Cause.** 7be52a77 made `gains_lack_producers` try the plan of every gaining input in the run file, detached or not.

**Fix.** That check passes over detached consumers, whose inputs are never planned again.

**Cost.** None.

**Test.** `tests/runs/test_edit_after_a_detach.py`.
