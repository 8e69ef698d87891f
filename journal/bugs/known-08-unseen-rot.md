# Status showed two copies of a step that had one

`known/08`

**Found by** independent testing by a model before 0.4.0, and listed as a known issue.

**How it showed.** A far copy rotted. Forty seconds later the near holder was lost, and the step with it.

**Cause.** Nothing read a running broker's files back.

**Fix.** Each holder reads back 20 MiB of a shard every 10 s, past the page cache, and its log's records once a minute.
What has rotted is written anew from memory, or fetched from the other holder.

**Cost.** Up to 2 MiB/s of reads for each copy on disk. Rot is found within one pass, which takes about 9 minutes for
each GiB. No design finds it at once.

**Test.** `tests/simulator/test_read_back.py`.
