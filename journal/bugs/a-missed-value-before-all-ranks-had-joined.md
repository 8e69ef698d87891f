# A stand-in stopped for a missed value before all its ranks had joined

**Found by** a developer, when `test_after_a_rewind_a_mask_widens_for_records_that_its_sample_missed` failed once on a loaded machine.

**How it showed.** One rank met values that its mask's sample had missed, and advised a rewind. After the rewind, the next job failed
with "its grid or cells differ from those that this rank first joined with".

**Cause.** The failure had ended the job before the other rank joined. A stand-in asks for a wider mask only by comparing with the stored
cells, which are known once all its ranks have joined.

**Fix.** Such a rank notes the miss, and waits for the others to join before it fails, for `timeouts.lost` at most. If another fault ends the
job meanwhile, the refusal still comes, and names `--remask`.

**Cost.** That wait.

**Test.** The same, with one rank late. It was seen to fail without the fix.
