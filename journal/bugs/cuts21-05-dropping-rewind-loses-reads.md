# Dropping `replay = "rewind"` at a stop lost reads

`cuts21/05`

**Found by** an independent tester (a model) of the fixes to cuts and rewinds.

**How it showed.** The model then restarted alone, and got `StepReleased`. No release had this.

**Cause.** Since such a model never replays, its reads were no longer kept back to its checkpoint. But the setting may
change at any stop.

**Fix.** They are kept, as in 0.6.0.

**Cost.** The storage that 0.6.0 needed too.

**Test.** `test_a_model_may_give_up_rewinding_at_a_stop_past_the_cut`, in
`tests/runs/test_nothing_after_the_cut_is_final.py`.
