# A merge of a river's outflow and the sea's inflow was refused

`values4/05`

**Found by** an independent tester (a model) of values, maps and merges.

**How it showed.** Two standard names of the same sign were refused, with advice that would have subtracted one river.

**Cause.** The fix of `clients1/16` took "outgoing" for the opposite of "into", whatever they referred to.

**Fix.** A flow along a river's channel is compared only with another such. The error also says what to do if the signs agree.

**Cost.** None.

**Test.** `test_a_rivers_outflow_is_the_seas_inflow`.
