# `rewind` named the wrong read of an added input

`tools9/05`

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** It said that a consumer which was added at t=40 would read again from 40. It began at the cut.

**Cause.** The account went by the run as it was before the rewind, which moves an edit back.

**Fix.** It goes by the run as the rewind leaves it.

**Cost.** None.

**Test.** `test_rewind_says_where_an_input_that_was_added_after_the_cut_begins`.
