# One dataset from many ranks, with no gatherer

A day of the full demo's 0.25° ocean is about 170 MB, and a 0.1° ocean's is 2 GB, so the archiver needs several
ranks. Users want one file a day that xarray and CDO open as it is. A rank may be killed anywhere.

## Options

Only the last was built; the others were set aside on reasoning, not measurement.

| Division | Why not |
| --- | --- |
| A file for each rank's band | xarray can combine bands of a rectilinear grid, but CDO needs `collgrid` first, and meshes have no coordinate to combine by |
| A rank for each field, or each day | All ranks of a component make the same reads, so each would receive the whole of every read and discard most of it |
| Parallel HDF5 or PnetCDF | They need MPI, and their collective calls make one killed rank everybody's failure |
| Ranks take turns to open one file under a lock | It serialises the writing, and a kill in an HDF5 metadata update can spoil the other ranks' parts |
| Disjoint writes into a file whose layout all can compute | Chosen |

NetCDF's classic formats have a fixed layout. The library makes the header and coordinates in memory, as a
file with no record, and the header gives the offset of the record. The header is the same for every
day, since the date is data. So nobody has to create a file before the others may write, and there is no
lock and no message. The cost is that files are not compressed.

## What changed on the way

- The record's offset was first taken to be the length of the library's image. That held for every file tried,
  with up to two fields, and was wrong for the demo's 20 fields on a small grid: the library pads a long header's
  image, and the values read back as garbage. The demo's read-back caught it. The offset now comes from the header,
  and a property test reads back files with up to 60 fields.
- The first design renamed the draft when all marks were there. If the number of ranks changes between two
  jobs, a late rank can make a new, partial draft beside the old marks, and a rename would put that over the
  good file. A hard link cannot overwrite, and leaves the data with its marks until they are gone.
- After a kill, the brokers cannot know whether the last read that returned was written. The archiver
  therefore always asks for that read again, and every step of storing it can be repeated.
- Monthly means could be made from the daily files, but those have no fractions, are rounded to the field's
  dtype, and may have gone to tape. Each rank keeps float64 totals instead, with the time that they reach.
- CDO 2.1 skipped a mesh's fields with levels, taking (level, cell) for (y, x). The attribute
  `CDI_grid_type = "unstructured"` settles it.
- The IOOS checker passes the rectilinear files with no remark. On real NEMO and MPAS grids it warns that some
  centres lie outside the box of their corners: 85 land cells that are so in NEMO's own file, and one MPAS
  cell. They are written as given.

## Copies, moves and earlier releases

What is said of drafts here and above held up to 0.5.0. [drafts-are-scratch.md](drafts-are-scratch.md) has what replaced it.

- A copy of a run has a new identity. Naming the work folder by it would refuse a branch its own copy of the
  archive, and accepting any ancestor's files would mix the two once the original had gone on. So each rank records how far
  it has written, and another identity may take over only exactly there. A refusal is recorded too: the refused
  read counts as made, so a restart would otherwise pass the test.
- Drafts move with the archive. Taking the work folder back through a descriptor fails when `mv` copies between
  file systems, and spoils the moved archive. Each rank instead keeps its bytes in memory until the draft is finished.
- A rank's registration is fixed by its first join, and 0.3.0 joined with the source's corners and mask alone. If the
  full grid is refused, the archiver joins as before and turns vectors back to the model's axes itself.
- Fractions and areas change a file's variables, which breaks `cdo mergetime`, and move the record in a half-written
  draft. So a series that 0.3.0 began keeps its header. For the same reason the header's length does not depend on
  `vectors` or `extensive`, which a run may gain. A file that is half written at that moment has bands of both meanings.
- Linux's NFS client extends a write to its whole page unless the file has a partial lock (`nfs_can_extend_write`),
  so each rank takes one. That is from reading the kernel's source; no NFS server was tried.
- CDO 2.1 used `cell_area` only once `angle` too had `cell_measures`, and else computed its own areas in silence: on
  ORCA2 they were 0.05% more, with the copies. One NaN among the bounds then made every `fldmean` missing.

## When reads are released, and what is checked

A rank asks for the next read, which lets the brokers release the last, only after `fsync`. It marks
checkpoints if its component has `checkpoint_every`.

`pytest tests/apps -k archive` compares the files with means computed by numpy alone, reads them
with xarray and CDO, and compares them byte for byte after ten kills and with another number of ranks.
It also checks them against CF 1.8, with IOOS `compliance-checker`.
