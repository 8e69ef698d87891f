# A full disk crashed the compressor

`archive/02`

**Found by** an independent tester (a model) of the archiver, forcing and recordings.

**How it showed.** "NetCDF: HDF error", and status 1.

**Cause.** The library gives `RuntimeError` for a full disk. The room that was reserved was too small for a small file, and was given back before the
library wrote.

**Fix.** Each try reserves the draft's size and 16 KiB a variable. A library error is tried again, up to five times, and it is the next try's
reservation that reports the full disk. Building the file in memory was tried first: the library pads such a file to 64 KiB, loses the order of its
variables, and cannot append to it later. It also refuses a memfd.

**Cost.** The run waits a few hundred KiB before the disk is quite full.

**Test.** `test_compressing_waits_for_room` in tests/apps/test_archive_on_a_small_disk.py.
