# A frozen model's card says that it runs at its old speed

`viewer/05`

**Found by** an independent tester (a model) of the viewer's page, in 0.6.0.

**How it showed.** After 19 s the card still said "running". The finding above it does say that the process is stopped.

**Cause.** A rank that is attached and in no call is `running`, and its speed is the last that it sent.

**Fix.** The status says whether a rank is `suspended`. The card then counts it so, and has no speed.

**Cost.** None.

**Test.** `test_the_card_of_a_model_that_is_known_to_be_frozen_does_not_keep_its_speed`, in Chromium, in
tests/apps/test_viewer_across_jobs_and_pauses.py.
