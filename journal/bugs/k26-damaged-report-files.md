# `gridlink report` took damaged files as they were

`K26`

**Found by** a model that listed the known bugs from this journal.

**How it showed.** A changed digit in `status.json` or `history.jsonl` passed for a fact.

**Cause.** Neither had a digest.

**Fix.** Both have the one that `run.json` has, as a last key. A damaged status is refused, and a damaged sample left
out.

**Cost.** 28 bytes for each. Files of earlier releases are read unchecked.

**Test.** `test_a_damaged_status_is_refused_and_a_damaged_sample_left_out`, in
`tests/apps/test_damaged_report_files.py`.
