# Tiny files stayed after their steps had been read

**Found by** the simulator, at seed 322023 with `--harsh --varied`: "b2 has 16 files".

**Cause.** A full disk had left eleven small files of blobs. Only a snapshot removes files, and an early one was asked for only by their bytes.

**Fix.** More than seven spent files ask for one too.

**Cost.** A shard with over seven files is searched now and then, at a thousand pieces a second.

**Test.** `tests/runs/test_spent_files.py`.
