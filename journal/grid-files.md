# Reading grid files without guessing

**The mask of a CF file.** CF has no mask: ocean output marks land by fill values, and MOM6's
`areacello` by zeros. Taking no mask puts land in the ocean; taking the first variable's lets clouds or
mountains under a pressure level become land. So the data variables must agree, over their first and
last level and time, and a disagreement is an error that names `variable` and `mask`.

**Staggered grids.** A CAM file has three grids with the same units. Refusing it was the first plan.
But of a C grid's three, only the cells share a dimension with each of the others, so that case is
deduced, and every other set of grids is refused.

**Corners from centres.** The mean of four neighbouring unit vectors gives the sea area of MOM6, NEMO 1°
and ORCA2 to 1e-5 of what their own corners give; single cells are off by up to 50%, 1.5% and 11%. It
gave 0.7156 of the sphere instead of 0.7019 for an ORCA2 map file whose land centres had been moved.
A cell whose inferred middle misses its centre by a quarter of its diagonal is now refused unless
masked. That also refuses POP's grid without its corners, next to its row of long triangles.

**Damage.** The netCDF library reads zeros past the end of a netCDF-3 file, so the header is walked
first to find the length. In about 12,000 files with changed bytes, under limits of 3 GiB and 10 s, two
made HDF5 loop for ever while opening: both had a wrong length in a global heap. Opening in a child
process would catch every such fault, but costs each rank about 0.2 s of imports and starts processes
under MPI. The heaps in the first and last 4 MiB are walked instead, and
[the rest if the opening is slow](bugs/grid-files-a-heap-deep-in-a-file.md). Other faults inside HDF5 remain
possible.

**Streamed files.** The format lets a writer leave the number of records open, but the netCDF library
reports 4,294,967,295 of them, and its Python wrapper fails on the 64-bit form. So they are counted
from the length, and the library opens a copy-on-write image with the count filled in.

**Speed.** Masks of missing and impossible values were built for every array. Asking the minimum and
maximum first took a SCRIP file of a million cells from 0.46 s to between 0.3 and 0.4 s, of which 0.2 s
is the check of the polygons.

## Packed and unsigned values

Integers are unsigned if `_Unsigned` says so, or if their valid range fits only that way. Only a stated
valid range applies: none is inferred from `_FillValue`. It may be in packed or unpacked units.

In a packed mask, a value within half a packing step of a whole number is that number. A packed area
of less than a fiftieth of a step is 0.

## Time and memory

Each rank that calls `from_file` reads the whole grid. These are medians of three calls in one process
on one core of a shared AMD EPYC machine, with the file in the page cache, and the process's peak memory.

| CF file | Cells | Time | Memory |
| --- | --- | --- | --- |
| MOM6 half degree, with bounds | 414,720 | 0.2 s | 150 MB |
| 1-D axes and one field | 6,480,000 | 0.04 s | 140 MB |
| 2-D with bounds | 8,640,000 | 2.5 s | 1.5 GB |
| 2-D without bounds | 8,640,000 | 8.5 s | 2.1 GB |
