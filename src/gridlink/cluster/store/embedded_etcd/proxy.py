"""The one TCP port of a seed's etcd member, open only to those with the run's certificate.

etcd writes its members' addresses into its log, and can change them only with a quorum, which it
cannot have once all three have changed. So it is told of no address. It listens on, and dials, Unix
sockets with fixed names in its own folder, and the proxy carries those to today's seeds over TLS.
"""

import asyncio
import contextlib
import socket
import ssl
import threading
from collections.abc import Callable, Mapping
from functools import partial
from http.client import HTTPConnection, HTTPException

import msgspec

from gridlink.cluster.store.embedded_etcd.bootstrap import Answer, fellows, is_stranger
from gridlink.cluster.store.etcd_http import Json, Login

Address = tuple[str, int]
Stream = tuple[asyncio.StreamReader, asyncio.StreamWriter]

# The services behind the port, as named in the TLS handshake. Any other name means a client.
PEER = "etcd-peer"
ROLL = "roll-call"

CLIENT_SOCKET = "client:0"
DIAL_TIMEOUT = 2.0
SILENCE_TIMEOUT = 3

_splices: set[asyncio.Future[tuple[None, None]]] = set()
"""asyncio holds a task only weakly once one of its two connections has closed."""


def peer_socket(index: int) -> str:
    """etcd wants a port even in a socket's name."""
    return f"seed{index}:0"


class TlsProxy:
    """Serves from a thread of its own. Sockets are named relative to the working folder."""

    def __init__(
        self, seeds: Mapping[int, Address], index: int, login: Login, answer: Callable[[], Answer]
    ) -> None:
        self._others = {i: address for i, address in seeds.items() if i != index}
        self._port = seeds[index][1]
        self._index = index
        self._login = login
        self._answer = answer
        self._contexts = {service: login.context() for service in (PEER, ROLL)}
        for service, context in self._contexts.items():
            context.set_alpn_protocols([service])
        self._loop = asyncio.new_event_loop()

    def start(self, listen: str) -> None:
        self._loop.run_until_complete(self._listen(listen))
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def call_roll(self) -> list[Answer]:
        """The answers of this run's other seeds that can be reached."""

        async def ask_all() -> list[Answer | None]:
            return await asyncio.gather(*map(self._ask, self._others))

        answers = asyncio.run_coroutine_threadsafe(ask_all(), self._loop).result()
        return fellows(self._answer(), [answer for answer in answers if answer])

    def members(self, index: int) -> dict[str, bool]:
        """The members' peer URLs that a seed knows, and whether each votes. Empty if it is silent.

        A member that has had no quorum since it started answers its peers, but no client.
        """
        with contextlib.closing(HTTPConnection("peer")) as http:
            try:
                http.sock = socket.socket(socket.AF_UNIX)
                http.sock.settimeout(DIAL_TIMEOUT)
                http.sock.connect(peer_socket(index))
                http.request("GET", "/members")
                members = msgspec.json.decode(http.getresponse().read(), type=list[Json])
            except (OSError, HTTPException, msgspec.DecodeError):
                return {}
        return {member["peerURLs"][0]: not member.get("isLearner") for member in members}

    async def _listen(self, listen: str) -> None:
        context = self._login.context(ssl.Purpose.CLIENT_AUTH)
        context.set_alpn_protocols([PEER, ROLL])
        await asyncio.start_server(
            self._admit, listen, self._port, ssl=context, ssl_handshake_timeout=DIAL_TIMEOUT
        )
        for index in self._others:
            await asyncio.start_unix_server(partial(self._send_on, index), peer_socket(index))

    async def _admit(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        service = writer.get_extra_info("ssl_object").selected_alpn_protocol()
        with contextlib.closing(writer), contextlib.suppress(OSError):
            if service == ROLL:
                writer.write(msgspec.json.encode(self._answer()) + b"\n")
                return
            _drop_when_silent(writer)
            path = peer_socket(self._index) if service == PEER else CLIENT_SOCKET
            await _splice((reader, writer), await asyncio.open_unix_connection(path))

    async def _send_on(
        self, index: int, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            # etcd itself cannot tell a copy's members from its own.
            if (answer := await self._ask(index)) and not is_stranger(self._answer(), answer):
                await _splice((reader, writer), await self._dial(index, PEER))

    async def _ask(self, index: int) -> Answer | None:
        try:
            reader, writer = await self._dial(index, ROLL)
            with contextlib.closing(writer):
                line = await asyncio.wait_for(reader.readline(), DIAL_TIMEOUT)
            answer = msgspec.json.decode(line, type=Answer)
        except (OSError, msgspec.DecodeError):
            return None
        return answer if answer.index == index else None

    async def _dial(self, index: int, service: str) -> Stream:
        async with asyncio.timeout(DIAL_TIMEOUT):
            reader, writer = await asyncio.open_connection(
                *self._others[index],
                family=socket.AF_INET,  # All that seeds listen on.
                ssl=self._contexts[service],
                server_hostname=self._login.server_name,
            )
        _drop_when_silent(writer)
        return reader, writer


def _drop_when_silent(writer: asyncio.StreamWriter) -> None:
    """Else TCP's back-off would keep members apart for as long again as a partition lasted."""
    if connection := writer.get_extra_info("socket"):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, SILENCE_TIMEOUT * 1000)


async def _splice(one: Stream, other: Stream) -> None:
    async def copy(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while chunk := await reader.read(1 << 16):
                writer.write(chunk)
                await writer.drain()

    both = asyncio.gather(copy(one[0], other[1]), copy(other[0], one[1]))
    _splices.add(both)
    both.add_done_callback(_splices.discard)
    await both
