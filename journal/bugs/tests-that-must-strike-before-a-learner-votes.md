# Two tests had to strike before a learner got its vote

**Found by** a developer (a model) who ran the tests with random pauses of up to 0.7 s between their lines. Neither was seen to fail without those.

**How it showed.** `test_a_second_seed_may_lose_its_disk_before_the_first_votes_again` found no coordinator, and
`test_the_emptied_seeds_do_not_go_on_from_a_part_of_the_records` found its emptied seeds serving.

**Cause.** Each fault came after the learner had caught up and been promoted. In the first, two voters' disks were then gone, for which the seeds rightly
ask for `gridlink recover`. In the second, the seeds had all the records.

**Fix.** In the first, the life that is to be killed no longer asks for its promotion, so the fault always finds a learner. No assertion was changed.
With a pause of 3 s before the fault, it hung without this, and passed ten times with it.

The second is unchanged, since holding back the promotion would hide what it tests. It looks every millisecond, and the copy took about half a second.

**Cost.** None.

**Test.** The same ones.
