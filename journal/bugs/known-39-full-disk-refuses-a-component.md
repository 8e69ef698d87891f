# A full disk gave a joining model `ConfigError`

`known/39`

**Found by** independent testing by a model before 0.4.0, and listed as a known issue.

**How it showed.** The far holder's disk was full for some seconds as a model joined, though a third broker had room.

**Cause.** Room is judged on the present holders, and a full disk stayed a holder.

**Fix.** Copies now [leave a full disk](storage-06-full-disk-blocks-a-failover.md) within a heartbeat. They also leave a
disk that has some room, but too little for the plan, if another machine has enough (`cluster/room.py`).

**Cost.** None.

**Test.** `test_copies_leave_a_full_disk_before_any_write_fails`, and
`test_a_copy_leaves_a_small_disk_for_one_with_room`.
