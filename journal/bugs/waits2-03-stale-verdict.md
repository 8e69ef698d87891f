# A get raised `PeerLost` for a producer that was back

`waits2/03`

**Found by** an independent tester (a model) of the fixes to waits.

**How it showed.** A rank polled twice and then computed. Its producer died and rejoined, and its next get failed in 3
ms.

**Cause.** It was handed the verdict of an earlier survey.

**Fix.** Such a verdict counts only if one also stood at the rank's last get.

**Cost.** A poller learns of a loss one poll later.

**Test.** `tests/runs/test_polling.py`, `test_a_verdict_from_between_two_polls_does_not_fail_a_get_after_the_return`.
