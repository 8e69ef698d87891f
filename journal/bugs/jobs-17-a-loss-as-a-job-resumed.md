# One loss in a job's first second ended it

`jobs/17`

**Found by** an independent tester (a model) of jobs. It was known as K71.

**How it showed.** A voter was lost while the third was still a learner. The job ended with 1, though a spare stood by.

**Cause.** At each cold start the third voter erased its disk, however sound.

**Fix.** It resumes, if it has seen the other two cold and they have since made a write. protocol/third.m loses a write
if it starts any sooner. It is still compared with them, and replaced if it differs. A `--share` job also starts its
ranks only once its live voters vote, or after 15 s, so the spare's test no longer waits for that itself.

**Cost.** The ranks start later by the time that the third takes to vote.

**Test.** `test_three_sound_disks_all_resume_and_none_is_erased`, in tests/cluster/test_seats_and_stops.py.
