# A recording's label showed every component's env

`recording/env`

**Found by** a reader of the code (a model), as a lead in the list of bugs.

**How it showed.** `recording.json` follows the umask, so that others can replay it, and held the whole run file.

**Cause.** `env`, which may hold passwords, was added to the run file after the label was designed.

**Fix.** The label leaves `env` out. An older one loses it when recording goes on.

**Cost.** A replayed model's `link.spec` has no `env`.

**Test.** `tests/runs/test_recording_is_faithful.py`, `test_its_label_has_nobodys_environment`.
