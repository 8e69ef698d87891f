# Copies of the monthly totals piled up once a model had ended

**Found by** an independent tester (a model) of the archiver, as a lead.

**How it showed.** After 70 days, they took twice the archive's room.

**Cause.** A copy is kept for each read past the last cut. No cut follows once a model with checkpoints has closed.

**Fix.** If such a model has closed, and the archiver is over seven periods past the last cut, only the copies at cuts, at the next six
times that could become cuts, and the latest are kept.

**Cost.** A request for the status at each read, in that state. If that model goes on in a later job, and the run is rewound to a cut beyond
those six, the month is counted from its files.

**Test.** `test_copies_of_totals_do_not_pile_up_once_a_model_has_ended_the_cuts` in
tests/apps/test_archive_follows_the_present_history.py.
