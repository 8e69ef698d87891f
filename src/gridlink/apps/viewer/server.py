"""The viewer's HTTP server: on loopback, with a thread for each request.

The page's own files hold nothing of the run and are served to anyone. Everything else needs this
process's random key. A tab that outlives the viewer shows it to whoever takes the port, by when it
opens nothing. The seal on each answer tells the tab that such a listener is not its viewer.
"""

import hmac
import logging
import mimetypes
import secrets
import sys
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from importlib.resources import files
from pathlib import Path
from typing import Any
from urllib.parse import parse_qsl

from gridlink.apps.viewer.site import Outdated, Site
from gridlink.apps.viewer.succession import Access, bequeath, inherited
from gridlink.errors import ConfigError

log = logging.getLogger(__name__)
HOST = "127.0.0.1"
_POLICY = "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'; form-action 'none'"


class _Server(ThreadingHTTPServer):
    request_queue_size = 64

    def __init__(self, access: Access, site: Site) -> None:
        super().__init__((HOST, access.port), _Handler)
        self.site = site
        self.key, self.greeting, self.seal = access.key, access.greeting, secrets.token_hex(16)
        page = files("gridlink.apps.viewer") / "page"
        self.page = {f"/{file.name}": file.read_bytes() for file in page.iterdir()}

    def handle_error(self, request: Any, client_address: Any) -> None:
        closed = isinstance(sys.exception(), OSError)  # As when a tab closes.
        log.log(logging.DEBUG if closed else logging.ERROR, "A request failed.", exc_info=True)


class _Handler(BaseHTTPRequestHandler):
    server: _Server
    timeout = 30

    def do_GET(self) -> None:
        path, _, query = self.path.partition("?")
        path = "/index.html" if path == "/" else path
        if path in self.server.page:
            self._reply(HTTPStatus.OK, self.server.page[path], mimetypes.guess_type(path)[0])
        elif not self._has_key():
            self._reply(HTTPStatus.UNAUTHORIZED)
        else:
            try:
                answer = self.server.site.answer(path, dict(parse_qsl(query)))
            except Outdated:
                self._reply(HTTPStatus.CONFLICT)
            except (LookupError, ValueError, OverflowError):
                self._reply(HTTPStatus.NOT_FOUND)
            else:
                self._reply(HTTPStatus.OK, answer)

    def _has_key(self) -> bool:
        shown = self.headers.get("Authorization", "").encode("latin-1")
        return hmac.compare_digest(shown, f"Bearer {self.server.key}".encode())

    def _reply(self, status: HTTPStatus, body: bytes = b"", kind: str | None = None) -> None:
        self.send_response(status)
        self.send_header("Content-Type", kind or "application/octet-stream")
        self.send_header("Content-Length", str(len(body)))
        self.send_header("Content-Security-Policy", _POLICY)
        self.send_header("X-Content-Type-Options", "nosniff")
        self.send_header("Cache-Control", "no-store")
        self.send_header("Gridlink-Greeting", self.server.greeting)
        if self._has_key():
            self.send_header("Gridlink-Seal", self.server.seal)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, format: str, *args: Any) -> None:
        log.debug(format, *args)


def _listening(site: Site, port: int, will: Path) -> _Server:
    """Listen where the job's last viewer did, unless that port has been taken meanwhile."""
    if (access := inherited(will)) and port in (0, access.port):
        with suppress(OSError):
            return _Server(access, site)
    try:
        return _Server(Access(port), site)
    except OSError as error:
        raise ConfigError(f"The viewer cannot listen on port {port}: {error.strerror}.") from None


@contextmanager
def serving(site: Site, port: int, will: Path) -> Iterator[str]:
    """Serve in the background. Gives the page's address, with the key in it.

    `will` is the file in which each of a job's viewers leaves its access to the next.
    """
    with _listening(site, port, will) as server:
        site.successor = bequeath(will, server.server_port)
        threading.Thread(target=server.serve_forever, name="page", daemon=True).start()
        try:
            yield f"http://{HOST}:{server.server_port}/#key={server.key}"
        finally:
            server.shutdown()
