# A detach forgot the reads of the rank's earlier lives

**Found by** the simulator (seed 54300095, `--harsh --leaving`), and then shown on real processes.

**How it showed.** Under `together`, a rank read, was restarted, and detached before it read again. The run then went back before those
reads. The rank stayed detached, and so kept frames of the abandoned history.

**Cause.** A detach named only the last read of the present life, so the coordinator took it that no rewind could undo it.
`protocol/leaving.m` already counted every life's.

**Fix.** It names the last read that any life may have got, unless a restart from a checkpoint has undone that.

**Cost.** None.

**Test.** `test_a_rewind_brings_back_a_rank_whose_reads_were_an_earlier_lifes` in tests/runs/test_ranks_that_detach_alone.py, and the seed in
tests/simulator/test_leaving.py. I saw both fail without the fix.
