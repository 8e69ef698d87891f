# A trial's frames were replayed, if it had been recorded on another machine

**Found by** a developer, who tried on recordings what [`archive41/04`](archive41-02-a-restore-of-machines-apart-kept-abandoned-days.md) had shown of archives.

**How it showed.** Machines shared no run folder. All were restored to an older backup for a trial, and then to a newer one. The recorded rank had run on another
machine in the trial. A replay then gave the trial's frames between valid ones, with no error.

**Cause.** A machine's folder judged only its own lives.

**Fix.** The archive's rule, now in `Course.has_abandoned`. In each start, the recording notes the starts that the run's records have. A life whose start they now lack is
abandoned if they still have an earlier one, unless it only began after this rank had asked. Its frames move to `rewound/`, and a replay raises `DataLost` there.

**What it cannot see.** A trial by 0.6.0, whose lives name no start. Nor one after which the records have lost all the starts that it saw, as by an edit.

**Cost.** Only where machines share no folder: one file of up to 3.4 kB in the recording for each start, which 0.6.0 ignores. It was not timed.

**Test.** The first in tests/launch/test_recordings_of_machines_apart.py, seen to fail without the fix. The second holds that a change of machines alone loses nothing.
