# A stand-in does not wait for a partner's next segment

`clients20/11`, open.

**Found by** an independent tester (a model) of the clients.

**How it showed.** Under `gridlink up`, a model closed, joined again, and got `PeerLost` at a put.

**Cause.** The stand-in gave up an input at its first `EndOfStream`, and then finished.

**Tried.** It now reads again whenever the partner is back. That does not help once it has made all its puts and closed,
as in the script: it must then be started again with the partner. Detaching is for good, so no model could follow a
forced spin-up. Waiting would hang each job whose partner has truly ended.

**Test.** tests/bindings/test_stand_in_in_a_chain.py, and an expected failure in tests/known_issues/test_values.py.
