# Keeping the token from a stranger's listener

| Option | Verdict |
| --- | --- |
| TLS by default | It would do, at 1.4 to 1.5 times the time of an exchange. But a run file that says `tls = false` would still leak |
| TLS always | The same cost with no way out, for a promise that does not need encryption |
| A proof in the greeting, bound to both addresses, with no round trip | No. A listener can keep it, and use it from the same port once a seed is back at its address |
| A challenge and a response | No. The listener passes both on to a live broker, and then has the connection |
| A TLS handshake, and then plain bytes | No, for the same reason |
| **Three messages, each with an HMAC of all before it. The first names the address that the caller has reached** | Built, in `wire/knock.py` |

A callee answers only for its own address, or the one that it advertises, so a knock that is passed on gets nothing. Each end
gives a nonce, so nothing can be played again. The caller's own address was first left out, since networks often translate it, and a
listener can choose its own port anyway. That was wrong: it cannot choose the port of a connection that still lives, and
[without it a held call could be relayed](bugs/outside-13-a-held-call-is-relayed.md).

| Against a held call | Verdict |
| --- | --- |
| A deadline for the answer | It only narrows the window |
| The caller says how long it has waited, and the callee compares that with its own age | Safety would rest on two clocks' rates |
| Both addresses must match | Sound, but no caller behind a translation could join |
| **Both match, or the caller had heard this listener before it dialled** | Built. It needs no clock |

A listener still hears one HMAC, against which it can test guesses of a weak token, as it can against the TLS certificate.
Whoever can read or alter the network's packets still sees the fields, and can take over a connection. That needs TLS.

A Unix socket's name can be taken by anyone too. There the kernel says who listens, and only the same user is dialled or accepted.
