# A replaced file gave other days

`clients1/20`

**Found by** an independent tester (a model) of the clients.

**How it showed.** After a rolling file was renamed over, each day read the value of two days later.

**Cause.** Records were taken by their number at the start.

**Fix.** Each read checks the record's time, and the variable's dimensions and units. A file may still grow, or be
replaced by an equal one. Its longitudes and latitudes are not compared again.

**Cost.** The time coordinate is read with each record.

**Test.** tests/bindings/test_forcing_dates.py.

**Later.** A flipped file was still read upside down. The coordinates of cells and levels, the time bounds and the labels that give meaning are now compared too.
Coordinates are read again only when the file's inode, size or change time differs. Test: `test_a_file_that_is_replaced_in_mid_job_must_mean_the_same`.
