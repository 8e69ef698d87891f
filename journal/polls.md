# A wait outlasts a poll

A get with a short timeout lost everything at its `Timeout`: its ticks, its age at the broker, its hastening and its
delivery. These now belong to the read, in `client/net/poll.py` and in `Asked` of `broker/sessions.py`.

A late delivery answers a logged `Get` of the same read and attachment, so rule 8 holds as for a slow answer. The models
have no timeouts, and were not changed.

Other ways were weighed, and not built:

- **Leave the get pending, and do not cancel it.** The rank would count as waiting while it computes, and could complete
  a false `Deadlock`.
- **Send the same ticket again.** A `Cancel` overtakes the log, so near could not tell which get it ends.
- **Forget a poll after `timeouts.lost`.** A rank that polls more rarely would never get a verdict, or a stale one.
