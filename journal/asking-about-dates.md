# Ask about forcing dates, do not guess

Forcing gave 44 of the 508 entries in `bugs/`. Many came from one question that files leave open: is a record a snapshot, or a mean,
and of which interval? `forcing/climatology.py` answered it by parsing CDO's `history` for the last operator, and then by the day of the month
and the hour of the stamps. Where it found nothing it said "snapshot", so twelve monthly means dated on the first were half a month early.

| Option | Verdict |
| --- | --- |
| Recognise more operators and tools | Each brought its own exception, such as `ymonsub` |
| Ask for every repeated series without bounds | Needless where both readings put the record at the same time, as in mid-month |
| Ignore `history`, and trust `time: point` | CDO leaves that label on a mean of snapshots, which it dates by the last. That would be a silent shift |
| Ask where the readings differ. `history` can only cause a question, never an answer | Chosen |

Bounds that span several cycles are still folded with no option: they can mean only one thing, and CDO writes them.
The cost is one option for an unlabelled repeated series, and for one year of anomalies from a CDO climatology.
It saves about 30 lines, far from the 450 that were estimated together with the two parts below.

## Left as it was

- `client/putting/dates.py` infers a record's spacing, but only to refuse a put. It never moves a value. Without the inference, a
  date must lie within the output's `every`. That saves about 20 lines, and refuses every model that holds a daily record through hourly
  puts, as the manual allowed. Without any check, a file that has run out is put for ever in silence.
- A stand-in's mask and its gate belong with edits at a cut.
