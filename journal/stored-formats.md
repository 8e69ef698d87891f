# Opening what an earlier release stored

A chain of jobs outlives a release, and its folder holds lagged steps and part-filled means that exist
nowhere else.

## No converter

Every format so far only adds to the one before: a field with a default, or a marker that old bytes cannot
begin with. So there is one reader and nothing to convert, and a crash during an upgrade leaves no folder
that is half of each. The number still rises, because MessagePack structs ignore unknown fields: an older
release would take a plan with deputies for a plan with no rows.

| Change | How old bytes are told apart |
| --- | --- |
| Deflated arrays in plans | A fourth element after dtype, shape and data |
| Deputies | A field that defaults to none |
| Deflated values in etcd | The first byte is C1, which MessagePack never uses |
| A recording's integrals sent | A file of its own, so the format stayed at 1 |

Run folder 2 added deflated etcd values and active epochs, and 3 the identity. Shard file 2 added deflated plans,
3 regrid workers, and 4 the log of records.

Running totals needed no format. They are worked out when a plan is loaded, so a plan stored by 0.1.0 gets them too.

Processes are another matter. Ranks and brokers of two releases refuse each other, and an upgrade goes
through `down`.

## The check

The archives in `tests/runs/` are tiny. For 0.3.0, a larger run was also stopped under each earlier release and
resumed under the new one, beside an unbroken run of the old release. It had 13 ranks, ten inputs with lags,
part-filled means, sums and maxima, invalid cells, three methods, budgets, and an archiver in the middle of a month.

| Stopped under | Setting | Reads compared | Differing |
| --- | --- | --- | --- |
| 0.1.0 and 0.2.0 | Five simulated machines | 7,974 each | 0 |
| 0.1.0 and 0.2.0 | One machine, synced to disk | 7,974 and 1,990 | 0 |
| 0.1.0 and 0.2.0 | 540,000 source cells, eleven machines | 658 each | 0 |
| 0.1.0 and 0.2.0 | `--share` on four folders, with etcd | 1,102 each | 0 |
| 0.2.0 | Resumed with `--redecompose` | 1,990 | 0 |

The archive's files had the same bytes, and the recordings replayed to the same bits. The etcd runs compared
only the reads.

For 0.4.0, `tests/runs/released.py` was run under each of the three releases. It stops two models and an archiver at 18:00,
and keeps the folder, the recording and the half-made archive, beside what that release gives when it goes on. Under 0.4.0 all
frames agree to 1e-13, and the 28 days and their month are equal. Such a run cannot be rewound to a checkpoint that the
earlier release took, since that release kept no cuts.

The tutorial, the pages on replay, on OASIS and on Fortran and C, and the three examples of 0.3.0 ran unchanged. Its commands'
options, Python's public signatures and the keys of four `--json` outputs were compared by program. Two keys are gone: the
demo's `overruns` and the plan's `relayed`. Its Slurm script was not run.

## What a stable format does not give

- A run keeps its weights, the wrong ones too. The fix for OASIS's `FRACNNEI` maps does not reach a stored plan.
  Planning anew at each upgrade would mend that, but could change the bits of every other run in the middle
  of a chain. The changelog names `--redecompose` instead.
- A grid is known by its digest, so a fix to a reader can make a file give another grid than the one that the
  run began on. The model is then refused, which is right for a mask. It is needless for areas that no input uses.
  Keeping those areas, and refusing them only when a plan uses them, was considered. But a planner sees few cells, and
  cannot tell wrong areas from those of a coast.

## Grids that are now read otherwise, or refused

A rank must join with the grid that it first had, so a better reader shut out runs on CICE's corners, on `umask`, and on any file that
is now refused.

| Option | Verdict |
| --- | --- |
| Take the geometry from the stored registration | Nothing would show that the file is still the same one, and a recording has only the digest |
| Keep a copy of the earlier readers | 1,100 lines twice |
| Let the readers leave out their later rules, and take the result only if the run has its digest | Chosen: 16 conditions. One that is missed gives a refusal, never another grid |

Both releases read every file of the grid tests and the shared collections, under 3,579 sets of options. Of the 1,511 that 0.3.0 took,
1,166 are read the same, 124 otherwise, and 221 are refused. All now come to 0.3.0's digest; the first attempt missed two.
