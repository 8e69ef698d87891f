# A first get never passes `next_time`

**Problem.** A reader without checkpoints could begin one read past a get that had never returned, with no error. It took the loss of
its machine during that get, or a machine with no broker. The holders then know only that the get had begun, and 0.7.0 let the next life
begin on either side of it. [The earlier fix](bugs/a-first-get-may-skip-the-get-under-way.md) had left that case, and a test showed it.

**Decision.** Without checkpoints, the last read at which a life may begin is `next_time`. A read in doubt is made again, with
`frame.repeated` set. The reader drops that frame only if its own record shows that it has it, since a marked get may never have returned.
The same holds for the reads of an `initial` file, once a life has begun them.

| Option | Result |
| --- | --- |
| Believe the reader's own record, as 0.7.0 did | A reader that notes a read before it has the frame skips it in silence |
| Find out whether the get returned | The last message of a get always precedes its return, so some doubt must remain |
| **Refuse a first get past `next_time`** | Nothing can be skipped. A reader that went on from its own record needs a change of two lines, and the error names it |
| The same for models with checkpoints | Refuses a model that has written its restart file, and dies before `checkpoint()`. Not taken |

**What it costs.** After a power cut of copies in memory, `next_time` may be many reads back, and the reader must get and drop them all.
Its producers must have those steps, or put them again, which they do from their own checkpoints. A usual get is unchanged.

**What was deleted.**

- The traces that let a life begin past its cursor after a power cut: `Cursor.trace`, `traced_early`, and their part of `Joined`.
- The tracing of each get between puts. Such a get no longer waits for two disks, unless it takes a new put.
- For readers without checkpoints, the guess that a rank which waits in a later call has made its last read, and the credit given for that.

The traces of the other gets stay, since they mark the reads of a rank that has no sources. `Cursor.reach` stays for models with checkpoints.

**Checked.** `protocol/get.m` and `protocol/begun.m` find the skip with 0.7.0's rule (`passes_next_time`, `start_by_traces`), and none with this one.
A simulated rank that knows it is past `next_time` now tries that get, and the referee requires the refusal. The archiver, the viewer and the
stand-in already began at `next_time` or before it. OASIS models and the examples begin at `restart_time`. The bindings and
recordings pass the model's own time on.
