# An archive's draft is scratch

Up to 0.5.0 each rank of the archiver read on as soon as its own cells were in a draft. The brokers then released those cells, so
the draft was their only copy. It had to outlive edits, other rank counts, moves, backups, copies and a new `--out`, and be compared
with whatever was read again. `apps/archive/` grew from 1,543 to 2,845 lines, and 35 of the 508 entries in `bugs/` are about it.

## Options

| Design | Verdict |
| --- | --- |
| Mend the comparisons case by case | Each fix added a kind of mark: `owed`, `kept`, `compared`, `by`, `rewritten` |
| Wait for the file after the get, before the next | A read that has returned is kept only until a close or an edit, so a kill in between still leaves a draft as the only copy |
| Wait for the file inside the get, before the read is committed | Chosen. A read that counts as made is in the archive, and any other can be made again |
| Let files wait for ranks over land too | Such a rank holds no step, so its position may be anywhere, and nothing can bring it back. Other ranks still write its cells |

Any rank may now remove all drafts, and each does as it joins. A mark is a hard link to the draft, so marks cannot vouch for another
file of the same name. Nothing is compared to choose a history: files from the first unread read on move to `rewound/`.

## What stayed

- Ranks can still begin at different reads, as when one is killed just after a file appears. Each posts its position, and
  passes over a read that another has made. A position counts only once its rank has joined this job.
- Monthly totals are state, so they keep a digest of each read. A read that comes with other values takes them back.
- Stored drafts are still only copies. `upgrade/archive_drafts.py` finishes them once, in their own folder.

## Cost

A rank that is dead or slow now stops the other ranks at the next file. It already stopped the producers, `max_behind` reads later.
The ranks can no longer be run one after the other. The source is about 530 lines shorter, half of the estimate, since the three
things above stayed.
