"""Channels under TLS 1.3, in which both ends show the run's certificate.

OpenSSL works on memory and never touches the socket: its own writes could raise SIGPIPE in a
Fortran model. And epoll cannot see bytes that wait inside OpenSSL, so `receive` leaves none there.

It is the OpenSSL of `cryptography`, through the functions that pyOpenSSL also calls. Python's `ssl`
gives up the GIL for each 16 kB record, and does not let `_records.c` call its library.
That binding is private, so `pyproject.toml` allows only the releases that `make tls` has passed.
"""

import os
import socket
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from cryptography.hazmat.bindings._rust import _openssl

from gridlink.errors import ConfigError
from gridlink.wire._records import Records, TlsError, bind
from gridlink.wire.body import Body
from gridlink.wire.channel import Channel, Received, Refused
from gridlink.wire.messages import Hello, Message

_ffi: Any = _openssl.ffi
_lib: Any = _openssl.lib
_FUNCTIONS = (
    *("SSL_do_handshake", "SSL_read", "SSL_write", "SSL_get_error", "ERR_clear_error"),
    *("BIO_read", "BIO_write", "BIO_get_mem_data"),
)


def _address(pointer: Any) -> int:
    if not pointer:
        raise MemoryError("OpenSSL has no memory")
    return int(_ffi.cast("uintptr_t", pointer))


bind(*(_address(_ffi.addressof(_lib, name)) for name in _FUNCTIONS))


class Tls:
    def __init__(self, credentials: Path) -> None:
        """One certificate is trusted, whichever machine shows it."""
        self._context = context = _ffi.gc(_lib.SSL_CTX_new(_lib.TLS_method()), _lib.SSL_CTX_free)
        both_show = _lib.SSL_VERIFY_PEER | _lib.SSL_VERIFY_FAIL_IF_NO_PEER_CERT
        _lib.SSL_CTX_set_verify(context, both_show, _ffi.NULL)
        _lib.SSL_CTX_set_session_cache_mode(context, _lib.SSL_SESS_CACHE_OFF)
        _lib.SSL_CTX_set_options(context, _lib.SSL_OP_NO_TICKET)
        _lib.ERR_clear_error()
        path = os.fsencode(credentials)
        if not (
            _lib.SSL_CTX_set_min_proto_version(context, _lib.TLS1_3_VERSION)
            and _lib.SSL_CTX_load_verify_locations(context, path, _ffi.NULL)
            and _lib.SSL_CTX_use_certificate_chain_file(context, path)
            and _lib.SSL_CTX_use_PrivateKey_file(context, path, _lib.SSL_FILETYPE_PEM)
        ):
            raise ConfigError(
                f"Cannot read the run's TLS key, {credentials}: {_reason()}. "
                "`gridlink up` and `gridlink broker` write it."
            )

    def channel(
        self, sock: socket.socket, expect: Hello | None = None, reuse: bool = False
    ) -> Channel:
        return TlsChannel(sock, self._context, expect, reuse)


def _reason() -> str:
    """Of this thread's first error in OpenSSL. The rest are dropped."""
    code = _lib.ERR_get_error()
    _lib.ERR_clear_error()
    if text := _lib.ERR_reason_error_string(code):
        return str(_ffi.string(text).decode())
    return os.strerror(_lib.ERR_GET_REASON(code)) if code else "closed"


class TlsChannel(Channel):
    """One thread may receive while another sends."""

    BULK = 256 << 10
    SENDS_FILES = False

    def __init__(
        self, sock: socket.socket, context: Any, expect: Hello | None, reuse: bool
    ) -> None:
        super().__init__(sock, expect, reuse)
        self._session = session = _ffi.gc(_lib.SSL_new(context), _lib.SSL_free)
        buffers = [_lib.BIO_new(_lib.BIO_s_mem()) for _ in ("incoming", "outgoing")]
        self._records = Records(self.number, *map(_address, (session, *buffers)))
        _lib.SSL_set_bio(session, *buffers)
        (_lib.SSL_set_accept_state if expect else _lib.SSL_set_connect_state)(session)
        _lib.SSL_do_handshake(session)

    def queue(self, message: Message, body: Body | None = None, /) -> None:
        super().queue(message, body and Body(body.data, body.digest))  # Never from its file.

    def flush(self) -> bool:
        """Messages wait for the handshake. They count as sent: room in the socket is no help."""
        self.must_answer = False
        return self._records.flush(self.unsent)

    def native_sending(self) -> tuple[int, list[Any], Callable[[], bool]]:
        return self.number, self.unsent, partial(self._records.flush, self.unsent)

    def receive(self, *unused: Any) -> list[Received]:
        records = self._records
        shaking_hands = not records.trusted
        records.listening, records.patience = True, self.patience
        try:
            found = super().receive(records.read)
            records.listening = False
            while not records.drained:
                found += super().receive(records.read)
        except TlsError:
            raise Refused(
                f"bytes that are not this run's TLS ({_reason()}). "
                "Every machine needs the same token, and network.tls = true."
            ) from None
        if shaking_hands:
            self.must_answer = True
        return found

    def is_between_frames(self) -> bool:
        return self._records.trusted and super().is_between_frames()

    def ciphers(self) -> list[Any]:
        return [self._records]

    def close(self) -> None:
        self._records.descriptor = -1
        super().close()
