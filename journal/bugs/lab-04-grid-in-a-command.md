# Another `--grid` for the archiver or viewer passed `check`, and ended the job

`lab/04`

**Found by** an independent tester (a model) of a lab's daily work.

**How it showed.** The models had put by then, and the advice of another `--out` failed too.

**Cause.** Any `command` was taken for harmless.

**Fix.** `check` and `run` compare a changed `--grid` or `--region` with the grid that joined, by its edges or corners.
They fill in the run file's `env` first, and advise a new name for the component.

**Cost.** None. A grid that only the job's own shell can tell is still refused only at the join, since `check` cannot know
that environment.

**Test.** `test_another_grid_in_an_archivers_command_is_refused_before_the_job` in
tests/runs/test_edits_and_the_users_files.py, and tests/runs/test_grids_in_commands.py.

**A wrong guess.** A viewer whose `--grid` is taken out was listed as a miss, with an expected failure that asked only
`check`. Such a viewer takes the grid that it joined with, so there is nothing to refuse.

**Left.** tests/known_issues/test_grids_of_the_shell.py shows the shell's grid. To know `--grid $(cat size)`, `check` would have to run the command's
shell, with whatever else that does, and in the job's environment, which it lacks.
