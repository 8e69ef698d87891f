"""Which kind of channel a socket gets. On none does the token reach a peer that may lack it."""

import socket
from collections.abc import Collection

from gridlink.config.spec import RunSpec
from gridlink.wire.channel import Channel
from gridlink.wire.folder import RunFolder
from gridlink.wire.knock import Address, CalleeChannel, CallerChannel, new_life
from gridlink.wire.messages import Hello


class Transport:
    def __init__(self, folder: RunFolder, run: RunSpec, aliases: Collection[Address] = ()) -> None:
        """`aliases` are the addresses by which others reach this process."""
        self._token, self._aliases, self._tls = folder.token(), aliases, None
        self._life = new_life()
        if run.tls:
            from gridlink.wire.tls import Tls  # It takes long to load.

            self._tls = Tls(folder.tls_file)

    def channel(
        self, sock: socket.socket, expect: Hello | None = None, reuse: bool = False
    ) -> Channel:
        """As `Channel`. A Unix socket stays plain: `sockets` gives none with another user."""
        if sock.family == socket.AF_UNIX:
            return Channel(sock, expect, reuse)
        if self._tls:
            return self._tls.channel(sock, expect, reuse)
        if expect:
            return CalleeChannel(sock, expect, self._aliases, self._life)
        return CallerChannel(sock, self._token, reuse)
