# Fuzzing

The question: can bad bytes crash a process, hang it, take its memory, or change an answer?

## Method

`python -m tests.fuzz TARGET --cases N` spoils sound samples from a seed, in a child with 3 GiB and
20 s of processor time a case. `FUZZ_SEEDS=N pytest tests/fuzz` does the same to live runs. Flipped
bytes mostly die in the decoder, so most cases change one value of a decoded document, or one
variable of a netCDF file. The data plane was also run with its C built with
`-fsanitize=address,undefined`. The fuzzer is not guided by coverage.

| Target | Cases after the fixes | What it found before them |
| --- | --- | --- |
| Pieces | 20,000 | Nothing |
| Schedules, lanes | 9,000, 20,000 | One wrong row start asked numpy for 16 GB, before the kernel's own checks |
| Registrations, queries | 5,000 | Unbounded bins; an absurd edge of longitude kept a planner turning round the sphere |
| Grid files | 19,000 | Nothing |
| Map files | 5,000 | Weights that were negative, or whose sums overflowed |
| Run files, recordings | 6,000 each | Nothing |
| Shard files | 3,000 | Nothing |
| The SQLite store | 6,000 | 863 of 2,000 damaged files read back as other keys, with no error |
| Live messages | 8 seeds, about 18,000 | One rank's senseless call stopped its whole shard; any caller could pose as coordinator |

The sanitizers reported nothing in the C.

A wrong first result: all 2,000 damaged shard files were "accepted", because the sample was of an
older format and nothing loaded from either copy. Each target's test now needs both outcomes.

## Decisions

**Bounds go in the types.** msgspec checks them while decoding, so they hold for every path by which
a spec or a time arrives, and the handlers need no checks of their own.

**The store has one checksum, not one for each row.** A row's own cannot show that a row has gone.
It is the exclusive-or of the rows' hashes, so a swap updates it from the rows that it touches.

**Negative weights are refused.** Rescaling round invalid sources divides by a sum that may be near
0. Marking such cells missing was the alternative, but under a fraction field that is nearly every
cell. The price is that high-order maps cannot be used, even for fields that are valid throughout.

**Overlapping sources are found from the row sums,** which are there already. The worst of 28 real
grids covers a 1° cell 1 + 2e-11 times, and the limit is 1.001. An overlap in a partly uncovered
cell can hide; clipping the source grid against itself would find it, at the cost of a second plan.

## Left open

The token is the only trust. Whoever has it can stop the run or speak for a rank or broker, and the
messages kept for a coming epoch are bounded in number, not in bytes.
