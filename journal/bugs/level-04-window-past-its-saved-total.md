# After a shorter lag, a mean's window named a put that it lacked

**Found by** an independent tester (a model), with random edits of periods and lags.

**How it showed.** A read of the puts at 20 and 30 had the window 20 to 40. The next read had the put at 40, rightly.

**Cause.** A saved total kept its own first put, but took the new window's last. That put was already in the next total.

**Fix.** A window with no put still to come ends with its total.

**Test.** `shifted` in `tests/runs/test_retiming.py`.
