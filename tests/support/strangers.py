"""Raw frames and bad bytes, and a way to send them to a run's listeners."""

import socket
import struct

import msgspec
import numpy as np
import psutil
from xxhash import xxh3_128_digest

from gridlink.wire import messages as m
from gridlink.wire.knock import CallerChannel
from tests.harness import PATIENCE


def framed(message, body=b"", digest=None):
    text = message if isinstance(message, bytes) else msgspec.msgpack.encode(message)
    digest = digest or (xxh3_128_digest(body) if body else bytes(16))
    return struct.pack("<IQ16s", len(text), len(body), digest) + text + body


def header(length, size):
    return struct.pack("<IQ16s", length, size, b"1" * 16)


def nonsense(token, callee):
    """After a knock, the greeting's token is empty."""
    hello = framed(m.Hello(m.PROTOCOL, token, callee))
    ping = msgspec.msgpack.encode(m.Ping())
    return {
        "a browser": b"GET / HTTP/1.1\r\nHost: localhost\r\n\r\n",
        "noise": np.random.default_rng(0).bytes(100_000),
        "no greeting": framed(m.Stop(1)),
        "a wrong token": framed(m.Hello(m.PROTOCOL, token[::-1] + "x", callee)) + framed(m.Stop(1)),
        "another protocol": framed(m.Hello(m.PROTOCOL + 1, token, callee)),
        "a long greeting": header(1 << 20, 0),
        "a greeting with a body": header(10, 1 << 30),
        "a malformed message": hello + framed(b"\xc1\xff\x00"),
        "an unknown message": hello + framed(msgspec.msgpack.encode(["Explode", 1])),
        "a mistyped message": hello + framed(msgspec.msgpack.encode(["Locate", 1])),
        "deep nesting": hello + framed(b"\x92\xa4Ping" + b"\x91" * 200_000),
        "an oversized message": hello + header(2**32 - 1, 0),
        "an oversized body": hello + header(len(ping), 1 << 60) + ping,
        "a wrong digest": hello + framed(m.Ping(), b"body", b"1" * 16),
        "a long body with a wrong digest": hello + framed(m.Ping(), bytes(3 << 20), b"1" * 16),
    }


def connect(address, token=None):
    """With a token, it has knocked and been answered."""
    sock = socket.socket(socket.AF_UNIX if isinstance(address, str) else socket.AF_INET)
    sock.settimeout(PATIENCE)
    sock.connect(address)
    if token is not None:
        channel = CallerChannel(sock, token)
        channel.flush()
        while not channel.trusted:
            channel.receive()
    return sock


def reply_to(address, data, token=None):
    """All that is said before the other end closes."""
    with connect(address, token) as sock:
        try:
            sock.sendall(data)
            return sock.makefile("rb").read()
        except ConnectionError:
            return b""


def listeners(pid):
    found = psutil.Process(pid).net_connections("tcp")
    return [tuple(c.laddr) for c in found if c.status == psutil.CONN_LISTEN]
