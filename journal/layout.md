# The layout: what moved, and what could not

`launch/` held three jobs: starting processes, guarding the run's folder, and edits. `RunHandle` had 69 public members in 0.7.0, and most served
one app. Any module could import `upgrade/`. The aim was to mend these with no change of behaviour, and with every stored fixture unchanged.

## The run's folder, and the edits

The plan was one package for the folder, drawn from `wire/`, `launch/` and `util/`. The import graph does not allow that. The folder's code lies at two heights:

| Part | Imported by | Imports |
| --- | --- | --- |
| The manifest, identity, seal, stamps and list of starts | The messages, ranks and brokers | Little but `util/` and the records |
| Locks, ownership, history, and the reader of a stopped run | Launchers, edits and commands | `wire/`, the coordinator's store and the brokers' state |

One package with both would import `wire/`, and be imported by it. So one part had to be chosen.

- **The lower part** would have been some small files, without `wire/folder.py`, which imports the records that import them. The edits would have stayed in `launch/`, since they need its locks.
- **The upper part** was chosen. Its 15 files became `folder/`, and that freed `edits/` to be a layer of its own, between `folder/` and `launch/`.

| What stayed | Why |
| --- | --- |
| `wire/folder.py`, `identity.py`, `seal.py`, `stamp.py`, `heirs.py` | They are the lower part |
| `util/outside/`, `starts.py`, `provenance.py` | Ranks and apps use them |
| `config/edits/`, `wire/carryover.py`, `plan/carryover.py` | Ranks and brokers apply an edit, and lie below `edits/` |

Proof that a broker has ended may need Slurm's word. So `slurmctld.py` moved down to `util/`, with `MachineLost`. That error first went to `errors.py`, which was wrong:
each error there has a status in the C and Fortran bindings, and no call of a model raises this one.

## Earlier releases

Lint now lets only `launch/` and `edits/` import `upgrade/`. The exceptions are in `pyproject.toml`, each with its reason, and one that is no longer used fails lint too.

The plan was also to convert all stored data at its first start, so that `client/` and `broker/` know of no old folder. **No further conversion was made.** What remains either cannot be
decided from one stopped folder, or would gain nothing:

| Still known to ranks or brokers | Why a first start does not convert it |
| --- | --- |
| Old weights | An input keeps them until a changeover, on which its live shards must agree |
| Old grids | The model's own code makes its grid anew in each job |
| Recordings, archives, and their writers' lives | They lie outside the folder, and may be opened years later, or beside a backup |
| `.digests` after a power cut | The verdict needs both holders' disks, which may share no file system. The brokers convert them once, at the shard's first start |
| The line between two directions | A rank computes a repeated get from two puts, and must match the first |
| Seams without twins | A first start notes them. But a rewind in mid-job can reopen one, so the join must look |
| A stand-in's notes of missed values | Only the rank that has the cell knows whether its put was made |
| Shard files of formats 1 to 4 | Each broker reads its own disk. A converter would need the same reader, and would rewrite the only copies |

`launch/upgrade/folder.py` had been prepared for such steps. Its list of them was still empty, so it was deleted. A first start seals the folder and raises its format, in `RunFolder.create`.

## `RunHandle`

It keeps the 33 members that concern the run file, status, grids and cuts, or start and stop the run. The others moved to four files of *hooks*, beside the archiver,
the viewer and the stand-in. Lint lets only those files of `apps/` reach past the public interface.

A private subclass would have changed fewer lines. But it would have kept one class for all apps, and each command would have had to make the right kind of handle.
