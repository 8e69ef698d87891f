# The token went to whatever listened at a dead broker's port

`known/46`

**Found by** an independent tester (a model), who showed it from the list of known faults.

**How it showed.** Any user of the host could take a crashed broker's port, and was sent the token at once.

**Cause.** The greeting had the token in the clear, and went first.

**Fix.** Without TLS, both ends prove that they have the token, and neither sends it. A Unix socket is dialled only if
the same user listens. [The decision](../the-token.md) has the options.

**Cost.** One more round trip for each TCP connection, so a direct route begins a step or two later. A rank of another
user than its broker's shares no memory with it. A proxy in front of a broker needs `--advertise` or TLS.

**Test.** `tests/runs/test_token_stays_secret.py`, and the wiretap in `tests/runs/test_tls.py`.
