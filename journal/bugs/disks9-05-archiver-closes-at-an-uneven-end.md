# An archiver lost days if a model's ranks ended their job far apart

`disks9/05`

**Found by** a developer (a model), with `python -m tests.chaos.combinations --first 410318 --uneven --archive`. It depends on timing.

**How it showed.** One rank of a model closed, and another put on for more than the archiver's `max_behind` reads. In the next job those reads
were gone, though the model replayed them, and their files were never written. Under `gridlink run` both jobs exited with 0.

**Cause.** The archiver closed at the first rank's `EndOfStream`. By the documented rule, a put that would wait for a closed consumer ends its
subscription.

**Fix.** A refusal. The archiver stays until the model's live ranks have closed too. If the run's status shows that one of them waits for it, it fails
without closing, so its reads are kept. A job whose ranks end together, or one with a larger `max_behind`, goes on; we tried both.

| Other choice for that put | Why not |
| --- | --- |
| Hold it | No read can free it in this job |
| Keep it without bound | Breaks the bound on memory |
| Have the broker refuse it | Changes the protocol, and the rule for a model that goes on after its archiver has ended |

**Cost.** Such a job now fails even if no job would have followed. Where no `run.end` ends the streams, each archiver rank asks for the status at least
once, and may exit a second later, or a second for each 100 ranks of the run.

**What failed.** The first fix also waited for the parts of a merge. A tester (a model) showed a false refusal for a part that had not ended it
(`parts14/01`), and a hang where the awaited rank needed another part, whose put waited for the archiver (`parts14/02`). With a merge it now closes at
once, as before. Without one, only a rank whose fellow has closed can wait for it, and that ends the wait.

**In the end.** The archiver still closed if the other ranks were dead just then (`parts14/04`). Now [only a detach ends a
subscription](../only-a-detach-ends-a-subscription.md), so the broker holds that put and then refuses it, and the archiver's wait is gone.

**Tests.** `tests/apps/test_archive_uneven_ends.py`, and `tests/known_issues/test_uneven_ends.py`.
