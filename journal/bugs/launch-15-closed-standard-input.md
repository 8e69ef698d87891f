# `up` hung with its standard input closed

`launch/15`

**Found by** an independent tester (a model) of the launchers.

**How it showed.** `gridlink up ... <&-` had not returned after 45 s.

**Cause.** The lock of the folder's turn got descriptor 0, where the fork server's pipe replaced it.

**Fix.** The fork server is given a copy numbered 3 or more.

**Cost.** None.

**Test.** `test_up_returns_with_its_standard_input_closed` in `tests/launch/test_down_needs_evidence.py`.
