# One machine's old disk took valid days out of the archive and the recording

`clients40/07`

**Found by** an independent tester (a model) of the clients and connectors. It came from the fix of archive21/03.

**How it showed.** Three machines shared no run folder. The archiver's came back with its disk of one job earlier. The run rightly went on at
day 22, but days 12 to 22 moved to `rewound/`, January got no mean, and the replay raised `DataLost`.

**Cause.** A life that the run's folder does not remember is taken for an abandoned one. Here the folder is only one machine's, and it
may go back while the run does not.

**Fix.** The run's records decide. Each start of the run adds a name to `RunRecord.starts`, and on a machine's own folder, a life's name
includes that of its start. A life of a start that the records have is never abandoned. Any other is judged by the folder, as before, so a
restore of all machines still takes its later days back. That missed [a copy from mid-job, and another machine's lives](archive41-02-a-restore-of-machines-apart-kept-abandoned-days.md).

**Rejected.** Sparing whatever lies before the next read would have kept a trial's days (archive21/03). Generations and lives are numbered alike in a
trial and in the history that it leaves. A name made of all known brokers' lives was tried first, but a start may begin before any new broker is known, so it
too is alike in both. The coordinator's own life is random and new.

**Cost.** The run's record has up to 200 names of 16 bytes. Without a shared folder, each archiver's or recorded rank asks for it once as it joins. That
was not timed. A disk that is over 200 starts old is judged as before.

**Tests.** The first three in tests/launch/test_archives_of_machines_apart.py. The first two were seen to fail without the fix.
