# One flipped bit in voters.json failed every job

`voters/17`

**Found by** an independent tester (a model) of the coordinator and its voters.

**How it showed.** Each later job ended with 1 after a minute.

**Cause.** The file had no digest, and its damaged number outranked the true seating.

**Fix.** It has one, and a damaged file counts as none. A file of 0.6.0 has none, but the coordinator's word outranks
it.

**Cost.** None known.

**Test.** `test_no_flipped_bit_passes_for_another_seating`, in tests/cluster/test_seating.py.

The script looked for seating number 1. Two moves now give 2.
