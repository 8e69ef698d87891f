# An open mean was wrong after its lag became, or ceased to be, one period

**Found by** an independent tester (a model) of edits.

**How it showed.** Puts of 10 to 90 gave a mean of 48, and `frame.window` began at a put that the read did not have.

**Cause.** With a lag of one period a put stands for the period that it begins, and otherwise for the one that it ends. So two windows that
began one put apart counted as beginning together, and the saved total was scaled by one put too many or too few.

**Fix.** They count so only if both puts end their periods. Otherwise the mean keeps its own first put.

**Test.** `tests/runs/test_retiming.py`.
