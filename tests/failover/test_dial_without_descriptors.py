"""A broker that has no descriptor left can still be told that its dial has failed."""

import errno
import socket
from unittest.mock import Mock, patch

from gridlink.broker.server import Server


def test_the_dial_fails_as_a_connection_that_has_closed():
    server = Mock(closed=(closed := Mock()))
    server.poller.soon = lambda action: action()
    with patch.object(socket, "socket", side_effect=OSError(errno.EMFILE, "Too many open files")):
        peer = Server.dial(server, "127.0.0.1:1")
    assert peer.closed
    closed.assert_called_once_with(peer)
