# A change to a fraction showed in the next one

`clients13/02`

**Found by** an independent tester (a model) of the clients.

**How it showed.** After `w = frame.fraction("sst"); w *= area`, the frame's next `fraction` had the product, in a replay and in a read from an `initial` file, but not in a live read.

**Cause.** Those frames, and unpickled ones, gave out the array that they kept.

**Fix.** They give a copy, at the cost of making it.

**Tests.** `test_a_fraction_is_the_models_to_change`, in `tests/bindings/test_initial.py` and `tests/runs/test_recording_is_faithful.py`.
