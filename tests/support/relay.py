"""A relay on loopback that records every TCP connection that a run's processes make."""

import socket
import threading
from contextlib import contextmanager, suppress
from socketserver import BaseRequestHandler, ThreadingTCPServer

from tests.harness import REPOSITORY

_DETOUR = """
import socket

connect, getpeername, dialled = socket.socket.connect, socket.socket.getpeername, {{}}


def detour(sock, address):
    if sock.family != socket.AF_INET:
        return connect(sock, address)
    timeout = sock.gettimeout()
    sock.settimeout(None)
    connect(sock, ("127.0.0.1", {port}))
    sock.sendall(address[1].to_bytes(2))
    sock.settimeout(timeout)
    dialled[sock] = address


socket.socket.connect = detour
socket.socket.getpeername = lambda sock: dialled.get(sock) or getpeername(sock)
"""


class _Pipe(BaseRequestHandler):
    def handle(self):
        port = int.from_bytes(self.request.recv(2, socket.MSG_WAITALL))
        with suppress(OSError), socket.create_connection(("127.0.0.1", port)) as callee:
            threading.Thread(target=self.copy, args=(callee, self.request, port)).start()
            self.copy(self.request, callee, port)

    def copy(self, source, target, port):
        self.server.streams.append((port, seen := bytearray()))
        with suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                seen += data
                target.sendall(data)
        with suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


@contextmanager
def relaying(folder):
    """Gives the PYTHONPATH that sends a process this way, and a list of (port dialled, bytes)."""
    with ThreadingTCPServer(("127.0.0.1", 0), _Pipe, bind_and_activate=False) as server:
        server.daemon_threads, server.request_queue_size, server.streams = True, 128, []
        server.server_bind()
        server.server_activate()
        (folder / "sitecustomize.py").write_text(_DETOUR.format(port=server.server_address[1]))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"{folder}:{REPOSITORY}", server.streams
        finally:
            server.shutdown()
