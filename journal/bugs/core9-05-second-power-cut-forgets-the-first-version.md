# A second power cut forgot a lost step's first version

`core9/05`

**Found by** an independent tester (a model) of the core.

**How it showed.** A step that had been read was lost, put with other values, and refused. That job too ended without `down`. In the third, the
other values were taken in silence, and the right ones were refused.

**Cause.** The file of digests had the lost step's, and then the replay's. The later one wins when it is read.

**Fix.** While the shard still has a step as lost, the file gets that digest in place of the replay's. Once the model has gone past the lost
steps, the output's digests are written again as they are.

Letting the first record win was rejected: a put that was broken off and never seen may be made again with other values.

**Cost.** One longer record for each output, at the end of its replay. The format is the same.

**Test.** `test_after_a_second_power_cut_the_first_version_stands_unless_the_model_went_past_it`, in
`tests/runs/test_replays_after_a_power_cut.py`.
