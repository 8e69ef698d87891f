# A broker at its limit of open files lost a rank's puts

`specs/01`

**Found by** the system calls and specifications that Gridlink relies on.

**How it showed.** Puts returned, and the consumer got `EndOfStream` for them.

**Cause.** At the limit the kernel delivers a message without its descriptor. The rank took its segment for shared, and
committed to memory that no broker had.

**Fix.** A segment counts only if the broker's inbox came back, which it sends once it has mapped the segment. Otherwise
the rank works as one on another machine does.

**Cost.** None.

**Test.** `tests/runs/test_what_a_rank_trusts.py`,
`test_a_broker_that_has_no_descriptor_for_a_rank_s_segment_still_gets_its_puts`.
