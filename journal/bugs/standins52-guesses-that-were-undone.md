# Three guesses from CDO's history were undone

`standins52/01`, `standins52/03`, `standins52/05`, `standins52/07`

**Found by** an independent tester (a model) of the mends to the stand-in.

**The guesses.** That `time: point` was only copied to CDO's means; that the period of `timselmean` is the records' spacing; and that
`divc,4 -daysum` gives totals of 6 hours. Each misread variables that xarray had added or changed (`standins51/02`, 03, 05, 06).

**How the mend failed.** It limited them to the first variable of a file that CDO wrote last. Then two variables of one command were
dated 12 hours apart (01), or only one was a total (07). Two files of a series were read differently (05). A daily mean in metres was
refused as a total (03).

**Cause.** The history does not say which variables went through a command, and xarray leaves no line in it.

**Fix.** All three are undone. [The attempt](../paths/more-guesses-from-cdos-history.patch) is kept, in its narrower form.

**Cost.** `clients40/04` and [the quarter of a total](a-part-of-a-daily-total.md) are open as before. So the totals of 05, which say
`time: point`, are still taken for snapshots, now in both files.

**Test.** `test_a_mean_in_metres_may_be_a_days_sum_divided_by_its_hours` guards 03, and was written after the undoing. The open cases are
in tests/known_issues/test_histories_of_cdo.py.
