"""Calls to etcd's JSON gateway, on whichever member answers first.

A request that reaches etcd while its leader is dying hangs for seconds, and one to a silent machine
for longer. A timeout short enough to get past those would fail every call on a slow disk. So a
request is not given up but hedged: sent again to the next member while the first is still awaited.
"""

import base64
import os
import queue
import ssl
import threading
import time
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

import msgspec
import urllib3

from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.errors import ConfigError

TIMEOUT = 3.0
HEDGE_AFTER = 0.2

_NO_GATEWAY = "there is no JSON gateway here. Give etcd the setting enable-grpc-gateway: true."

Json = dict[str, Any]


@dataclass(frozen=True)
class Login:
    """How to be let into an etcd: by certificate, by password, or both."""

    ca_file: str | None = None
    cert_file: str | None = None
    key_file: str | None = None
    user: str | None = None
    password: str | None = field(default=None, repr=False)
    server_name: str | None = None
    """The name in the members' certificates, if it is not their host's."""

    @classmethod
    def from_environment(cls) -> "Login":
        """Read the variables that etcdctl reads."""
        ca, cert, key, user, password = (
            os.environ.get(f"ETCDCTL_{name}") or None
            for name in ("CACERT", "CERT", "KEY", "USER", "PASSWORD")
        )
        if user and not password:
            user, _, password = user.partition(":")
        return cls(ca, cert, key, user, password)

    def context(self, purpose: ssl.Purpose = ssl.Purpose.SERVER_AUTH) -> ssl.SSLContext:
        try:
            context = ssl.create_default_context(purpose, cafile=self.ca_file)
            if self.cert_file:
                context.load_cert_chain(self.cert_file, self.key_file)
        except OSError as error:
            files = ", ".join(filter(None, {self.ca_file, self.cert_file, self.key_file}))
            raise ConfigError(f"Cannot load etcd's certificates from {files}: {error}") from None
        context.verify_mode = ssl.CERT_REQUIRED
        return context


class _Endpoint:
    def __init__(self, url: str, login: Login) -> None:
        self.url = url
        self._login = login
        self._headers: dict[str, str] = {}
        if not url.startswith(("http://", "https://")):
            raise ConfigError(f'etcd endpoint "{url}" is not a URL such as https://host:2379.')
        options: dict[str, Any] = {"maxsize": 4, "retries": False}
        if url.startswith("https"):
            options |= {"ssl_context": login.context(), "server_hostname": login.server_name}
        try:
            self.pool = urllib3.connection_from_url(url, **options)
        except ValueError as error:
            raise ConfigError(f'etcd endpoint "{url}" is not a URL: {error}') from None

    def call(self, method: str, request: Json, timeout: float) -> Json:
        if self._login.user and not self._headers:
            secret = {"name": self._login.user, "password": self._login.password}
            session = self._post("auth/authenticate", secret, timeout)
            self._headers = {"Authorization": session["token"]}
        return self._post(method, request, timeout)

    def _post(self, method: str, request: Json, timeout: float) -> Json:
        try:
            response = self.pool.request(
                "POST",
                f"/v3/{method}",
                body=msgspec.json.encode(request),
                headers=self._headers,
                timeout=timeout,
            )
        except urllib3.exceptions.HTTPError as error:
            raise StoreUnavailable(f"{self.url}: {error}") from None
        try:
            reply = msgspec.json.decode(response.data, type=Json)
        except (msgspec.DecodeError, UnicodeDecodeError):
            said = response.data[:200].decode(errors="replace").strip()
            reply = {"message": _NO_GATEWAY if response.status == 404 else said}
        if response.status == 200 and "header" in reply:
            return reply
        # Sessions expire, and end when etcd's users change, so the next attempt logs in again.
        self._headers = {}
        raise StoreUnavailable(f"{self.url}: {reply.get('message', response.reason)}")


class Gateway:
    def __init__(self, urls: Sequence[str], login: Login) -> None:
        if not urls:
            raise ConfigError("No etcd endpoint was given.")
        self._endpoints = [_Endpoint(url, login) for url in urls]
        self._favourite = 0
        self._closed = False

    def call(self, method: str, request: Json, timeout: float = TIMEOUT) -> Json:
        """The first answer. etcd may receive the request several times, and later than this."""
        outcomes: queue.SimpleQueue[tuple[int, Json | StoreUnavailable]] = queue.SimpleQueue()

        def attempt(index: int) -> None:
            try:
                outcomes.put((index, self._endpoints[index].call(method, request, timeout)))
            except StoreUnavailable as error:
                outcomes.put((index, error))

        count = len(self._endpoints)
        problems = [f"{endpoint.url}: no answer" for endpoint in self._endpoints]
        first, sent, due = self._favourite, 0, time.monotonic()
        deadline = due + timeout
        # A caller that allows more has found the disks slow, and each copy of a write costs a sync.
        hedge_after = min(max(HEDGE_AFTER, timeout - TIMEOUT), TIMEOUT / 2)
        while (now := time.monotonic()) < deadline and not self._closed:
            if now >= due:
                turn = (first + sent) % count
                threading.Thread(target=attempt, args=(turn,), daemon=True).start()
                sent, due = sent + 1, now + hedge_after
            try:
                index, outcome = outcomes.get(timeout=min(due, deadline) - now)
            except queue.Empty:
                continue
            if isinstance(outcome, dict):
                self._favourite = index
                return outcome
            problems[index] = str(outcome)
            if sent % count:
                due = now
        raise StoreUnavailable("etcd: " + "; ".join(problems))

    def close(self) -> None:
        """Calls on other threads give up, or they would keep the process from exiting."""
        self._closed = True
        for endpoint in self._endpoints:
            endpoint.pool.close()


def first_value(found: Json) -> bytes | None:
    """The value in the answer to a range of one key. The gateway omits whatever is empty."""
    return base64.b64decode(found["kvs"][0].get("value", "")) if "kvs" in found else None
