# The same folders on renamed hosts began again at 0

`voters/07`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** The next job had other hosts, and no `--name`. `restart_time` was 0, and other bytes were taken for
saved steps.

**Cause.** A broker is named after its host, and made an empty data folder beside the old one.

**Fix.** Without `--name`, that is refused if no broker is using the old one. With a new `--name`, the broker presents
the identity of the run that its folder has served, so empty seeds begin no new run.

**Cost.** A new host that joins a used folder needs `--name`.

**Test.** `test_a_host_with_another_name_is_asked_which_broker_it_is`, in tests/launch/test_folders_name_their_run.py.

**Not chosen.** Adopting the old data folder. Where hosts share `--dir`, it may be another host's.
