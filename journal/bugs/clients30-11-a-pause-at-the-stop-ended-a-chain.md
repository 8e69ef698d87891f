# A broker's pause of 3 s at the stop ended a chain

`clients30/11`

**Found by** an independent tester (a model) of the clients.

**How it showed.** `run --for` gave 1 for "one copy", though the broker then wrote all its shards.

**Cause.** Only a finished `--share` job waited over 2 s for a silent holder.

**Fix.** Any stop that would fail waits up to `timeouts.lost` for a broker that has written in that stop, and then
fallen silent.

**Cost.** That wait, if the machine is lost just then.

**Test.** `test_a_holder_that_is_paused_as_the_job_ends_may_still_show_its_copy`, in
`tests/cluster/test_seats_and_stops.py`.
