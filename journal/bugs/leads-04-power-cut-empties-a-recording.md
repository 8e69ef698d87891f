# A power cut took a recording's frames

`leads/04`

**Found by** an independent tester (a model) who followed up earlier testers' leads.

**How it showed.** The run went on, and its replay raised `DataLost` at day 0.

**Cause.** Frames were synced only at a checkpoint or a close, but the brokers free a read at the next get.

**Fix.** Each frame, and each new file's name, is synced before the get returns.

**Cost.** One fsync for each file of each recorded get. Not measured.

**Test.** `tests/runs/test_recording_is_faithful.py`, `test_a_frame_is_synced_before_its_get_returns`. The script, which
cuts the power of an ext4 loop device, holds.
