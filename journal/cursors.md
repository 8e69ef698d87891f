# When a cursor is sent

In 0.4.0 a get that followed a put sent nothing, and its cursor rode on the next put. Seven bugs came of the time in between.

| Option | Verdict |
| --- | --- |
| Near takes in the notes as it seals | Built. By itself it leaves the loss of near, and that of a whole machine |
| The rank's thread sends the cursor within a second | No. It cannot run while compiled code keeps Python's lock, which is when the rank waits in MPI |
| **Each get sends its cursor as it ends, without waiting** | Built. Puts no longer carry cursors, which took a rule out of the protocol |
| Each get waits for both holders to have its cursor | No. A rank that is killed in that wait skips the read, so it trades a repeat for a gap |

One loss can now forget a read only if it takes near's note and the message to far together. The rank sends the cursor again
when it has attached anew. `make model ARGS=forget_note` shows that case.
