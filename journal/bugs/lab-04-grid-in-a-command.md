# Another `--grid` for the archiver or viewer passed `check`, and ended the job

`lab/04`

**Found by** an independent tester (a model) of a lab's daily work.

**How it showed.** The models had put by then, and the advice of another `--out` failed too.

**Cause.** Any `command` was taken for harmless.

**Fix.** `check` and `run` compare a changed `--grid` or `--region` with the grid that joined: a size by its edges, and a
file by its shape. They advise a new name for the component.

**Cost.** None. A grid that only the shell can tell, or a viewer's `--grid` that is taken out, is still refused only at the join.

**Test.** `test_another_grid_in_an_archivers_command_is_refused_before_the_job` in
tests/runs/test_edits_and_the_users_files.py.

**Open.** Those two, another region of a grid that the run file names, and another curvilinear grid of the same shape. No fix was tried.
tests/known_issues/test_what_a_start_refuses.py has the expected failure.
