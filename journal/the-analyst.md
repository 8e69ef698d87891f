# A live field, and smaller archives

An analyst who wanted one look at a run had to attach as a guest, and an idle guest stalls its producers. And a 0.95 MB field on NEMO's 1° grid
made a file of 12 MB each day, nearly all of it coordinates.

## `RunHandle.latest`

| Option | Verdict |
| --- | --- |
| Attach, get one step, and leave | A guest gets only later puts, so it sees nothing of a model that has paused or hung. It also holds the run if it is frozen in between |
| Read what consumers have yet to release | Means are folded at once, and an output that nobody reads keeps nothing |
| Store the newest piece in the shard's state | It would be written, copied and compacted in every run, for a rare look |
| Keep a reference to each rank's last two pieces, in memory alone | Chosen. There is no copy, and an instant reader keeps those anyway |

Two suffice for ranks that step together. Otherwise the caller has every shard set aside a time to come, and doubles its lead until all were in time.
Ranks with no cells are left out, since they may be at any step. A piece's digest is compared with the saved one, so a rewind cannot show through.
The pieces are not counted in `storage.memory`. After a new job or the loss of both references, the caller waits for the next put.

## Compression

Ranks still fill a plain draft side by side, and the rank that publishes it converts it. Letting each rank deflate its own chunks would need
HDF5's direct chunk writes, which netCDF does not offer. The coordinates are compressed once, and their bytes begin each later file.

One rank, on a loaded machine. Times are its processor seconds for a day, from get to get, in three successive days:

| Data | Format | MB a day | Seconds |
| --- | --- | --- | --- |
| One float64 field on NEMO's 1° grid, with noise in its last digits | `netcdf3` | 11.9 | 0.01, 0.01, 0.01 |
| | `netcdf4` | 2.3 | 0.13, 0.03, 0.03 |
| | `zarr` | 0.47 | 0.12, 0.03, 0.03 |
| 14 noisy float64 fields of 1440 × 720 | `netcdf3` | 183 | 0.8, 0.4, 0.5 |
| | `netcdf4` | 80 | 3.0, 2.6, 2.8 |
| | `zarr` | 80 | 3.1, 2.3, 2.4 |

The first day shows what compressing the coordinates costs. `latest` took 0.06 to 0.5 s for the first data, and 0.4 to 0.9 s for the second.
`netcdf3` stays for a run that makes over about 70 MB of archive a second.

One guess was wrong: that a file which is removed under the library gives "not found". Opened to append, it is made anew, empty. A rank that joins
removes all drafts, so the compressor now checks that its file is still the one that it began.

## Zarr

The library syncs nothing, and resizes each array in turn, so a kill or a power cut could leave a released read half stored. Version 2 of the format is
JSON and deflated bytes, and is written directly: the chunks, and last the consolidated metadata, which is the commit. The tests read it with the library.
