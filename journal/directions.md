# How a direction is blended

**The problem.** 350 and 10 degrees gave 180 ([public/13](bugs/public-13-directions-were-blended.md)). Two fixes that
refused such reads had been undone, since they changed what a stored run file means.

**Chosen: more planes in the same field group.** Plans hold rows and weights, and do not depend on the number of planes.
So a direction keeps its plain plane, and gains three that are worked out like an expression's: cosine, sine, and whether
it is negative. No spec, fingerprint, piece or recording changes.

- The plain plane gives the mask and the fraction, and stays wherever it already points the right way. So a copy keeps its bits,
  even of 360 or -0. It is compared in the field's own precision, since a producer may have rounded it to that.
- The third plane tells the range. The plain mean's sign cannot: 179, 179 and -170 have a positive mean, and the
  direction -177.3.
- Opposite directions have no mean, and a cell may be missing only where its sources are. So the plain mean stands.
- Sines and arctangents are the portable ones, so all processors give the same bits.

**Weighed.**

| Option | Why not |
| --- | --- |
| A pair of hidden fields in the input | Recordings, archives and edits all list an input's fields, and its totals would be in another order |
| Two planes in place of the plain one | A copy would lose its last bits, and its range |
| The plain mean, unwrapped at 0 or at 180 | It leaves more of 0.6.0's values as they were. But beyond a half circle it jumps, and depends on where north is |

**Stored runs.** A read that 0.6.0 may have served must keep its bits, or an exact replay fails. And 0.6.0's totals have no
components. So an input with a direction has revision 4 of the weights, and goes through the usual changeover: its plain
blend lasts to the first read that no rank has made, and whose window 0.6.0 had not begun. The protocol is as it was.

`between` follows the later of its two served reads: the earlier release can have made a get only if it served both.

Raising the revision for all inputs was simpler, but would plan every stored run again, and expose it to this release's new
refusals. Keeping the plain blend for good in stored runs would leave them wrong.

A total that lacks components is padded with NaN, for which the consumer keeps the plain mean. That also serves a mean
amid which an edit adds the standard name. After a rewind into a window that 0.6.0 began, that one mean may be plain
for some producer ranks and not for others.
