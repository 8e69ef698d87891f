# A guest archiver gave 0 with saved reads left

A stop drops every guest. An archiver then has to know whether the run had saved reads that it lacks. It gave 0 in three cases:

- The stop came while it was still asking where it goes on. Its check covered only its loop of gets.
- A job of shares failed or was stopped, and its machine kept no last status. With no record, it took nothing for saved.
- By reading: the coordinator dropped the silent guest just before a launcher's last look. That launcher then asked for the stop, and named no saved puts.

The record came from whichever launcher asked for the stop. Now the coordinator takes it from the holders, which report each output's first unsaved put
as they write their shards, at every stop. The archiver checks wherever the stop finds it, and with no record it exits with 1.

A put that is saved between that report and the holders' halt is not in the record. Only `gridlink down` during a run leaves such a put.
