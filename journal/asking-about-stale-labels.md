# Asking about stale labels

**The problem.** CDO and xarray keep `cell_methods` and `GRIB_stepType` when they take means. So 0.7.0 gave four wrong answers with exit 0:

- A merged mean of totals passed for their sum.
- Means that CDO had dated anew passed for snapshots.
- Totals that were the second operand of `mul` were interpolated.
- xarray's daily means passed for snapshots at midnight. A day's mean of a rising series then arrived 12 hours early.

Testers had found the first three. The fourth came from trying `resample` while planning this fix.

## Options

| Option | Result |
| --- | --- |
| Parse more of CDO's command lines, as 0.5.0 to 0.7.0 did | It had grown to 250 lines about operands, masks and factors, and each round's testers found another case. `mul` and `merge` keep only one input's history, and xarray leaves none, so the fact is not in the file |
| Ask about every unlabelled variable and every file of CDO's | Rejected: it asks about CORE, older ERA5 files, and anything that was only cut or remapped |
| Believe a label unless a tool may have left it stale, and then ask | Chosen |

`forcing/history.py` reduces a history to a few facts, with no regard to which step had which operand. `forcing/labels.py` holds the rule.
`--stamped` and the new `--total` overrule any label. In tests/bindings/test_stale_labels.py, real CDO and xarray write the files. All 30 ordinary
cases need no word, and all 12 stale or ambiguous ones are asked about and then give the right value. Real files from CAM, AWI-ESM, ICON, FGOALS and NEMO
needed no word either. The first three were also tried cut, remapped and rewritten by xarray.

## Where the built rule goes beyond the planned one

Each of these would otherwise have turned one of 0.7.0's right answers into a silent wrong one.

- `ifthen`, `min`, `max` and comparisons count as several inputs. `ifthen -gtc,0 -monsum ice.nc snow.nc` has only a sum in its history, and a mean
  snow depth would have passed for a total. So do NCO's arithmetic after CDO, and a file in which only some variables are labelled sums.
- Counts and other units that are no amounts are asked about if the sum is likely theirs: they come first in the file, or nothing was merged.
  Asking about all of them was built first. It would have asked about ERA5's ice cover whenever that was merged with summed rain.
- Bounded records that are labelled snapshots, and dated off their middle after a statistic of one input, stay means unasked. After a merge they are asked about.
- Unlabelled means that CDO dated at their middles stay means. As snapshots, `setday,15 -monmean` would have moved by 1.5 days.

That also asked about CMIP and ERA5 files under the usual mask `ifthen -gtc,0 -timsum`. A statistic over all times has one record, so it is now ignored in a series
that was only masked, and never joined from parts.

`--total x=1d` on daily records is taken as `record`, so a part of a day at a file's end is still left out.

## What failed

`gridlink check` first built each grid without a mask, to read no values. That refused real NEMO and FGOALS files, whose land cells have faulty corners.
It now makes the grid as the job does, which costs a few seconds for a long series.

## Left

- xarray's means over less than a day are believed to be snapshots, since ERA5's own files have the same header.
- `gridlink check` cannot see a stand-in inside a script, or arguments that only the shell can expand. The stand-in still asks before its first put.
- If xarray has averaged a snapshot's time bounds too, the file is refused until they are dropped.
