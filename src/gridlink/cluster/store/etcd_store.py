"""The store of a run on several machines.

A swap may reach etcd twice, or long after its caller gave up, from the queue of a member that was
frozen. Each swap therefore replaces one nonce key, and applies only if that key is still as it was
just before. So it applies at most once, and never after a later swap. A store expects the nonces
that its own last swap left, so it reads them first only after a failure or with another guard.

Large values are deflated, because each etcd member keeps its last 6,000 writes in memory.
"""

import base64
import hashlib
import secrets
import time
import zlib
from collections.abc import Mapping, Sequence

from gridlink.cluster.store.etcd_http import TIMEOUT, Gateway, Json, Login, first_value
from gridlink.cluster.store.interface import MAX_WRITES, StoreUnavailable

__all__ = ["EtcdStore", "Login", "run_prefix"]

NONCE_BYTES = 8
NONCES_KEPT = 32 * NONCE_BYTES

_LONGEST_SWAP = 20.0
_LARGE = 1024
_DEFLATED = b"\xc1"
"""No MessagePack begins with this, so neither does any value of a run folder in format 1."""


def run_prefix(token: str) -> str:
    """Where a run keeps its keys in an etcd that it shares. It does not give away the token."""
    return "gridlink/" + hashlib.sha256(f"etcd prefix {token}".encode()).hexdigest()[:16]


class EtcdStore:
    votes = None

    def __init__(self, endpoints: Sequence[str], prefix: str, login: Login | None = None) -> None:
        self._gateway = Gateway(endpoints, login or Login())
        self._keys = f"{prefix}/keys/".encode()
        self._nonce_key = f"{prefix}/stamps".encode()
        self._last: tuple[tuple[str, bytes | None], bytes | None] | None = None
        """The guard and its value, and the nonces, as its last swap left them."""
        self._patience = TIMEOUT
        """It grows on slow disks, where a swap that is given up and begun again never ends."""

    def get(self, key: str) -> bytes | None:
        value = first_value(self._gateway.call("kv/range", {"key": self._keys + key.encode()}))
        return value and _inflated(value)

    def read_all(self) -> dict[str, bytes]:
        everything = {"key": self._keys, "range_end": self._keys[:-1] + b"0"}  # "0" follows "/"
        return {
            base64.b64decode(pair["key"]).removeprefix(self._keys).decode(): _inflated(
                base64.b64decode(pair.get("value", ""))
            )
            for pair in self._gateway.call("kv/range", everything).get("kvs", [])
        }

    def swap(self, guard: str, expected: bytes | None, writes: Mapping[str, bytes]) -> bool:
        if len(writes) > MAX_WRITES:
            raise ValueError(f"A swap takes at most {MAX_WRITES} keys, not {len(writes)}.")
        began, patience = time.monotonic(), self._patience
        try:
            return self._swap(guard, expected, writes, began + patience)
        finally:
            took = time.monotonic() - began
            self._patience = min(max(TIMEOUT, 3 * took, patience / 2), _LONGEST_SWAP)

    def _swap(
        self, guard: str, expected: bytes | None, writes: Mapping[str, bytes], deadline: float
    ) -> bool:
        puts = [_put(self._keys + key.encode(), _deflated(value)) for key, value in writes.items()]
        reads = [
            {"request_range": {"key": key}}
            for key in (self._keys + guard.encode(), self._nonce_key)
        ]
        last, self._last = self._last, None
        if last and last[0] == (guard, expected):
            held, nonces = expected and _deflated(expected), last[1]
        else:
            held, nonces = _values(
                self._gateway.call("kv/txn", {"success": reads}, deadline - time.monotonic())
            )
        while (held and _inflated(held)) == expected:
            # The key holds the latest nonces, oldest first, so a doubled swap can find its own.
            nonce = secrets.token_bytes(NONCE_BYTES)
            before = nonces or b""
            with_own = (before + nonce)[-NONCES_KEPT:]
            transaction = {
                "compare": [_holds(self._nonce_key, nonces)],
                "success": [*puts, _put(self._nonce_key, with_own)],
                "failure": reads,
            }
            reply = self._gateway.call("kv/txn", transaction, deadline - time.monotonic())
            if reply.get("succeeded"):
                if guard not in writes:
                    self._last = (guard, expected), with_own
                return True
            held, nonces = _values(reply)
            after = nonces or b""
            if nonce in after:
                return True
            nothing_forgotten = len(after) < NONCES_KEPT or (
                before and before[-NONCE_BYTES:] in after
            )
            if not nothing_forgotten:
                raise StoreUnavailable("etcd: too many swaps overtook this one to tell its fate")
        return False

    def close(self) -> None:
        self._gateway.close()


def _deflated(value: bytes) -> bytes:
    if len(value) < _LARGE and not value.startswith(_DEFLATED):
        return value
    return _DEFLATED + zlib.compress(value, 1)


def _inflated(stored: bytes) -> bytes:
    return zlib.decompress(stored[1:]) if stored.startswith(_DEFLATED) else stored


def _put(key: bytes, value: bytes) -> Json:
    return {"request_put": {"key": key, "value": value}}


def _holds(key: bytes, value: bytes | None) -> Json:
    if value is None:
        return {"key": key, "target": "CREATE", "create_revision": 0}
    return {"key": key, "target": "VALUE", "value": value}


def _values(reply: Json) -> list[bytes | None]:
    return [first_value(response["response_range"]) for response in reply["responses"]]
