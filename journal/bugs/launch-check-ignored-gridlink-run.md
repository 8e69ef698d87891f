# `check` ignored `GRIDLINK_RUN`

One of the untrue statements in the manual.

**Found by** an independent tester (a model) of the manual.

**How it showed.** It called an edit valid that the next job refused, though the manual says that `--dir` defaults to
that variable.

**Cause.** Its `--dir` had no default.

**Fix.** It uses the variable if that folder holds a run. Before the first job it checks the file alone, as it did.

**Cost.** With the variable set, an unrelated run file is refused as an edit.

**Test.** `test_check_compares_the_file_with_the_run_of_the_environment` in `tests/launch/test_down_needs_evidence.py`.
