# A stand-in does not wait for a partner's next segment

`clients20/11`

**Found by** an independent tester (a model) of the clients.

**How it showed.** Under `gridlink up`, a model closed, joined again, and got `PeerLost` at a put.

**Cause.** The stand-in gave up an input at its first `EndOfStream`, and then finished.

**Tried.** It now reads again whenever the partner is back. That does not help once it has made all its puts and closed,
as in the script: it must then be started again with the partner. Detaching is for good, so no model could follow a
forced spin-up. Waiting would hang each job whose partner has truly ended.

**Fix.** The stand-in throws its reads away, so it need not have them. Before it closes, it moves each cursor to the time that it has
reached. A model that takes over begins there, and a rewind gives the reads back.

**Cost.** A model that replaces it cannot read steps from before that time. After an edit, it must join once before its partner can put, as
every reader must.

**Tests.** The last two in tests/bindings/test_stand_in_in_a_chain.py.
