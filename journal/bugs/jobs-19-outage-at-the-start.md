# A brief outage as the brokers started ended the job

`jobs/19`

**Found by** an independent tester (a model) of supervised jobs and Slurm.

**How it showed.** 3 s of `ESTALE` gave the status 1.

**Cause.** A starting broker does not outwait errors, and had no second try.

**Fix.** A broker that was not refused gets three starts, each once its parent can read the folder. The fork server and
the supervisor's whole start outwait an outage. With 1.5 s of errors at 50 different moments, none of 30 local and 20
Slurm jobs failed.

**Cost.** A broker that can never start fails three times before it is reported.

**Test.** `test_an_outage_as_the_brokers_start_is_outwaited`, in `tests/launch/test_odd_surroundings.py`.
