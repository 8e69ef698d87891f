# A guest never found its spare totals

`clients40/06`

**Found by** an independent tester (a model) of the clients and connectors. The second fix of parts9/04 missed it.

**How it showed.** After a restore, with the days on tape, January got no mean. Each job also left a folder of totals for good.

**Cause.** They were kept under the writer's name, and a guest has a new number in each job.

**Fix.** A guest's are kept under the path of its archive. Its notes of folders no longer go by its name either.

**Cost.** None.

**Test.** `test_a_guest_finds_the_totals_that_its_last_job_left_in_a_backup` in tests/apps/test_archive_asks_for_a_months_files.py, which was seen to fail
without it.
