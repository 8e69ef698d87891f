# A guest archiver gave 0 with saved reads left

A stop drops every guest. An archiver then has to know whether the run had saved reads that it lacks. It gave 0 in three cases:

- The stop came while it was still asking where it goes on. Its check covered only its loop of gets.
- A job of shares failed or was stopped, and its machine kept no last status. With no record, it took nothing for saved.
- By reading: the coordinator dropped the silent guest just before a launcher's last look. That launcher then asked for the stop, and named no saved puts.

The record came from whichever launcher asked for the stop. Now the coordinator takes it from the holders, which report each output's first unsaved put
as they write their shards, at every stop. The archiver checks wherever the stop finds it, and with no record it exits with 1.

That first fix left a fourth case. Holders go on serving while they write their shards, so `gridlink down` during a run saved puts after that
report: three in the simulator's test. The launcher's last status, to which the archiver fell back, was older still. The holders now report as they
halt, and the greater of a shard's two reports counts, since the next job may go by either disk. The archiver waits for that record, and uses no status.
