# Fuzzing

The question: can bad bytes crash a process, hang it, take its memory, or change an answer?

## Method

`python -m tests.fuzz TARGET --cases N` spoils sound samples from a seed, in a child with 3 GiB and
20 s of processor time a case. `FUZZ_SEEDS=N pytest tests/fuzz` does the same to live runs. Flipped
bytes mostly die in the decoder, so most cases change one value of a decoded document, or one
variable of a netCDF file. The framing, the data plane and live runs were also tried with their C
built with `-fsanitize=address,undefined`. The fuzzer is not guided by coverage.

| Target | Cases after the fixes | What it found before them |
| --- | --- | --- |
| Frames, plain and under TLS | 19,000 each | Nothing, in Python or in the C that replaced it |
| Pieces | 32,000 | Nothing |
| Schedules, lanes | 15,000, 32,000 | A wrong row start, and later a wrong size of an inbox, each asked numpy for 16 GB |
| Registrations, queries | 19,000 | Unbounded bins; an absurd edge of longitude kept a planner turning round the sphere |
| Grid files | 34,000 | Nothing |
| OASIS and FMS grid sets, forcing files | 13,000 each | Nothing |
| Map files | 18,000 | Weights that were negative, or whose sums overflowed |
| Run files | 10,000 | Nothing |
| Recordings | 12,000 | A changed digit in the label altered a replay with no error |
| The inheritance | 13,000 | Another rank's sound file was taken for this one's, and its cells became invalid |
| Shard files | 7,000 | Nothing |
| The SQLite store | 10,000 | 863 of 2,000 damaged files read back as other keys, with no error |
| Live messages | 10 seeds | One rank's senseless call stopped its whole shard; any caller could pose as coordinator |
| Live TLS, heritages, freight and tunnels | 25 seeds or more | Nothing |

The sanitizers reported nothing in the C, with 5,500 cases each of plain and TLS frames. Reading the
code, not fuzzing, found that two compressed bit sets were inflated without a bound: random damage
does not make a bomb. Of 60 copies of two run files as editors and people change them, none was
misread, and each refusal named its cause.

A wrong first result: all 2,000 damaged shard files were "accepted", because the sample was of an
older format and nothing loaded from either copy. Each target's test now needs both outcomes.
Likewise 6,000 damaged recordings showed nothing, because the sample had no label.

## The last run

On 0f84404, with new seeds:

| Targets | Cases | Faults |
| --- | --- | --- |
| All 18, under the caps | 20,000 each | 1: a CDO map with a row of subnormal weights was rescaled to infinity |
| 9 of them, under the sanitizers | 10,000 each | 0 |
| Live messages and damaged run folders, brokers under the sanitizers | 10 seeds of 12 tests | 0 |
| One seed's etcd files | 90 | 0, and 12 before [members were compared](etcd.md#a-disk-that-is-wrong-not-missing) |

That map's weights now count as 0. On 25bd267, which has that fix, 5,000 more cases of each target and
3 seeds of the live tests and etcd's files found nothing.

The only serious fault of this pass was in a stored file that had never been fuzzed, because its
parser is etcd's. Another 520,000 cases of the old targets under the sanitizers found nothing. Two
targets had fallen behind the code: recordings had no budget, and senseless claims were all turned
away by the new fingerprint of the run file.

Three run files were saved in 97 ways and a token in 10, and 34 more mistakes were typed in. None was
misread. `budget = True` was told to add quotes, and a table in braces over two lines got only the
parser's "Invalid initial character"; such mistakes now have hints. The first pattern for one of those
took 37 s on a line of 240 kB, so the run-file target now has long lines.

## The parsers of 0.4.0

`make fuzz` builds the C under both sanitizers, and runs every target and the live tests with it.

| Target | Its oracle | Cases | What it found |
| --- | --- | --- | --- |
| Every key of the run file | The folder and the wire give the run back unchanged | 9,000 | Nothing |
| Chains of edits | The same, and the next job finds nothing to edit | 1,300 | `valid = [0, inf]` was stored as null, and the folder then "held no run" |
| Expressions | Python's own arithmetic | 18,000 | Nothing |
| Units | The opposite conversion undoes it | 18,000 | Nothing |
| Every kind of message | It can be sent on | 30,000 | Nothing |
| Shard files of all four formats | The state is one that the log has had | 2,500 | Nothing |
| An experiment, rewound, branched or edited | The sound folder's result, or a refusal that changes nothing | 3,400 | A changed digit of `run.json` passed for an edit, and a changed letter gave a KeyError |
| Recordings of merges and rewinds | The sound one's frames | 8,000 | A damaged `history` or `.cells` ended a rewound run's join with a traceback |
| Frames that a broker's threads read | Only bodies that were sent, and every socket is closed | See below | Nothing certain |

Random cases stay small, so twelve run files were written by hand to be as costly as their 256 KiB allow. Three took over
25 s: 10,000 expressions among 1,000 hyphenated fields, units with 4,000 spaces, and merges with 512 vectors. Each had a
quadratic loop. The first two now take 1.0 s and under 0.1 s. The third is linear, but still takes over 25 s to reach the
limit of a million fields.

One of the first 3,000 cases of lent frames hung, on a sound stream. It did not recur in five minutes of that seed, nor in four of
fresh seeds under the sanitizers. Other tests' brokers were dialling old ports of the same host, and the target took whichever
connection came first, which would hang just so. It now checks whose it has. That this was the cause is not proven.

## Decisions

**`run.json` ends with a digest of the bytes before it.** A digest of the decoded manifest would survive reformatting, but would
change whenever a later release added a key with a default.

**Bounds go in the types.** msgspec checks them while decoding, so they hold for every path by which
a spec or a time arrives, and the handlers need no checks of their own.

**The store has one checksum, not one for each row.** A row's own cannot show that a row has gone.
It is the exclusive-or of the rows' hashes, so a swap updates it from the rows that it touches.

**A digest shows that a file is sound, not that it is the right one.** An inheritance file is checked
against the bequest, which already says whose each cell was and how far the run had come. Putting the
rank into the digest would do too, but not for the files that the first release wrote.

**Negative weights are refused.** Rescaling round invalid sources divides by a sum that may be near
0. Marking such cells missing was the alternative, but under a fraction field that is nearly every
cell. The price is that high-order maps cannot be used, even for fields that are valid throughout.

**Overlapping sources are found from the row sums,** which are there already. The worst of 28 real
grids covers a 1° cell 1 + 2e-11 times, and the limit is 1.001. An overlap in a partly uncovered
cell can hide; clipping the source grid against itself would find it, at the cost of a second plan.

## Left open

The token is the only trust. Whoever has it can stop the run or speak for a rank or broker, and the
messages kept for a coming epoch are bounded in number, not in bytes.

`status.json` and `history.jsonl` had no digest, [and now have one](bugs/k26-damaged-report-files.md).

A recorded frame's checksum covers its time, but not its input. A file that is copied over another input's, of the same
fields and cells, is replayed as that input. Mending that takes a new format of recordings.
