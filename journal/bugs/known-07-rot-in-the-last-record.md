# Rot in a log's last record passed for a torn write

`known/07`

**Found by** independent testing by a model before 0.4.0, and listed as a known issue.

**How it showed.** After a power cut and the loss of one disk, one changed byte took an acknowledged put away. It was
then saved with other values.

**Cause.** A last record with a bad digest is what a torn write leaves, and was passed over.

**Fix.** Before a write is acknowledged, an empty record follows it, as one already followed a snapshot. Rot then has a
sound record after it, and is known for what it is. Writing that record later would cost nothing, but a crash under
load would nearly always fall in the gap. Raising `DataLost` for every bad last record would fail runs whose write was
only torn.

**Cost.** A second synced write of one block for each batch of synced puts, and for each checkpoint. The format is
unchanged.

**Test.** `test_rot_in_the_last_acknowledged_put_is_not_taken_for_a_torn_write`, in the simulator.
