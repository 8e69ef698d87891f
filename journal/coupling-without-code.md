# Coupling without code

Coupling Veros to jcm under 0.3.0 took hand-written Celsius to kelvin, evaporation less precipitation, sign
flips and a merge of surfaces. The aim was to move these into the run file with no new hop, no new C, no change
to a piece, and no cost to an input that does not use them.

## Where each one runs

| What | Where | Why |
| --- | --- | --- |
| `expr` | On a saved piece, just before it is folded or packed | It must precede the reduction. In the put, it would change a piece's bytes, and a guest could not have one |
| Conversion, a number for `fill` | On the finished frame | One operation for each target cell, and plans are untouched |
| `merge` | On the parts' finished frames | Each part is an ordinary input, so replication, credit and redecomposition needed no change |
| Negative weights | A stage at the consumer | Whether a row holds depends on all its sources' counts. The price is a plan in one piece |
| `scalars` | A grid of one cell, which rank 0 owns | Reductions, recordings and the archive then work as they are |

A merge's only mark on the brokers is `merge_begins`: without it, an early part would keep reads that nobody makes.
For `fill = "nearest"` the merger must know whose source is nearest. That distance rides in the cover, as a
negative number, since a further array would have had to pass through splicing and deputies.

`link.coverage` was first to be the plan's own cover. That is wrong under `bilinear`, `strays` and maps, so it
has a small job of its own, run only when asked.

## Units

UDUNITS, through cf-units, replaced our parser. Used bare it was unsafe: `mb` is a millibarn, `a` an are, `Sv` a
sievert, `0.1 degC` a tenth of a kelvin, and `m` converts to `m-1`. It also lacks words such as `kgC`, whose
spellings 0.3.0 compared. So each word is replaced first, and one of unknown size gets an arbitrary size. A
conversion is worked out under two such sizes, and is refused unless they agree. Pint was not tried: CF names
UDUNITS as its authority.

Whether an expression of a vector's components is a magnitude is found by trying it on 512 turned vectors.
Matching `u**2 + v**2` in the tree would have refused `sqrt((u - a)**2 + (v - b)**2)`.

## Speed

`python -m benchmarks.combining`, on a busy host, so all figures are rough. The ratios are of the
ranks' processor time. The first three rows have 56 ranks with Halvard's cells for each.

| Change | Converted / plain | Merged / its three parts |
| --- | --- | --- |
| One call of numpy for each field | 1.10 | 2.45 |
| Stacks of fields; fields of one kind share their fractions, which are kept while all is valid | 1.15 | 1.33 |
| One context in place of `errstate`, and short buffers | 1.07, 1.11 | 1.33, 1.31 |
| The same at 896 ranks | 1.13; exchange time 1.10 | 1.40; exchange time 1.30 |

The aim for conversions was 1.05, and numpy missed it; stacking them gained nothing that the noise let us see. With cold
caches, a rank's first call of a ufunc takes 20 to 70 µs whatever its size, and `errstate` 25 more; warm, the arithmetic
on 20 fields takes 2 to 10. So the floor in numpy is about two such calls. So the kernel's last pass now applies a factor and an
offset to each plane, in 12 lines of C, with the same bits. An input with budgets makes its frame twice, since those are
of the values before conversion. In two runs at 896 ranks on a quiet host, the exchange then took 1.037 and 1.035 of the
plain one, and the ranks' processor time 1.07 and 1.04. Merges still took 1.28 and 1.32, until
[the kernel made them too](wide-cases.md#merges).

## A region of a large file

A stand-in of a global 0.05° file, read by a model that needs 52 kB, took 46 s and 3.7 GB. It now asks where its
readers are, masks the rest, and reads only boxes: 0.8 s, 110 MB, and 12 MB planned on a broker. Cropping the grid
would have renumbered cells, and so changed the order of sums across the file's two ends. The run file's grid for a reader
cannot be trusted for this, since `join` may give another. Several ranks might not agree on whether the readers came in
time, so they still put everything.
