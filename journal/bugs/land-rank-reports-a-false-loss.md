# An archiver's rank over land reported a day as lost

**Found by** a developer (a model), who killed an archiver's ranks and brokers at random to check another fix.

**How it showed.** A restarted rank failed with `DataLost`, for a file that was written soon after.

**Cause.** It had died in a get, which released the read before. `InputWriter.require` then found its cells written up to just one read
earlier. But they have no sources, so another rank writes them, and that one was behind.

**Fix.** A rank whose cells were last written by another owes no read.

**Cost.** None.

**Test.** `test_it_owes_no_day_that_it_passed_before_the_others`.
