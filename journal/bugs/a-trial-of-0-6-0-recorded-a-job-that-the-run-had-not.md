# A trial under 0.6.0 recorded a job that the run had made without recording

Open. A run records one job and makes the next unrecorded. A trial from an older backup then records that second job, with other
values. After a return to the run's own backup and `gridlink adopt`, the recording keeps the trial's frames.

Nothing was replaced, so the files are those of a recording whose run was restored to the job before its last.
[What was tried](../losses-that-nothing-can-tell.md#frames-of-060-that-replaced-others).
