# A handler's call inside an attachment swapped steps

`last15/02`, `last15/01`

**Found by** an independent tester (a model) of the last fixes.

**How it showed.** All puts returned, and step 5 was read with step 6's values. Or the near holder had a damaged piece, and
failed over without end. 0.4.0 has it too, in a failover. The fix of `core13/02` made it possible with no fault, under a
timer of 1 ms whose handler polls. Such a timer also gave bare `AssertionError`s and `KeyError`s (`last15/01`).

**Cause.** A handler's call attached the rank while the call around it was doing so. Two segments then had one
attachment's number, and the near holder looked for a put's slot in the wrong one.

A sweep, in which a handler attached anew at each point of a put, showed three more of the kind:

- A put that had been written to the old segment was sent on the new attachment.
- A handler's recovery from an interrupt dropped the put around it, which ended in `NotSaved`.
- A call went on with a connection that the handler had closed.

**Fix.** A handler's call is refused with `UsageError` inside an attachment, or if it would have to recover. A put names its
slot only on the connection that brought that segment. A connection that has been closed under a call counts as broken.

Refusing every nested call would be simpler and surer. It was rejected because a last put in a SIGTERM handler, during a
long get, worked in 0.4.0.

**Cost.** More moments in which a handler's call is refused. The docs advise a flag.

**Left.** The session was not written to be entered twice, so other false errors may remain. `last15/01` held in 8 runs of
8, where one in three had failed.

**The fix caused `last16/01`.** It knew the session's frames by their names, and so compared the `self` of a model's own
`reset` with the link, which ran the model's `__eq__`. It now goes by their module.
`test_a_models_own_method_may_have_the_name_of_one_of_ours` shows it.

**Tests.** `test_a_handlers_call_is_refused_while_its_rank_attaches` and the two before it, in
`tests/runs/test_handlers_that_return.py`. Five of their six cases fail without the fix.
