# A get that could not be recorded had used up its read

`connectors/06`

**Found by** an independent tester (a model) of the connectors.

**How it showed.** The recording's disk was full for a moment. The get raised, the rank was restarted at the next read,
and the run exited with 0. A get that a signal broke off could not be repeated.

**Cause.** `RecordingLink.get` wrote the frame after `Link.get` had moved the cursor, and outside the handler that takes
a read back.

**Fix.** A full disk is outwaited, by the loop that the archiver uses (`util/full_disk.py`). Any other error or
interrupt takes the read back. The brokers may have noted the read by then, so each get first notes its time in
`INPUT/RANK.getting`. If the next life finds no frame for that time, the get never returned, and `next_time` gives it
again. That covers a kill between the two as well.

**Cost.** One small unsynced write for each recorded get.

**Test.** `tests/runs/test_recording_is_faithful.py`, `test_a_get_outwaits_a_full_disk` and
`test_a_get_whose_frame_was_not_written_is_unread`.

Taking the read back was not enough: only a close tells the brokers of it, and a crashed rank makes none. Inferring the
unreturned read from the frames alone would repeat a read after a job that was not recorded, hence the note.

Two more ways in were found on reading the fix beside those of the client: a read of an `initial` file, and a signal
handler that closes the link during the write. Each has a test in the same file.

The note has since gone: the frame is now written before the read is made (`clients3/01`).
