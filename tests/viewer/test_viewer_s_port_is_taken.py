"""A tab outlives its viewer, and any user of the host may then listen at the port."""

import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.error import HTTPError
from urllib.parse import urlsplit

import pytest

from tests.harness import wait_until
from tests.support.archive.ocean import OCEAN
from tests.support.browser import ask, expect, start_viewer, visit
from tests.support.ports import free_port


class Impostor(BaseHTTPRequestHandler):
    def do_GET(self):
        self.server.heard.append((self.path, self.headers.get("Authorization", "")))
        self.send_response(409)  # From the viewer, this has the tab load its page anew.
        self.send_header("Gridlink-Seal", "a guess")
        self.end_headers()


def test_that_listener_learns_nothing_of_use_and_cannot_replace_the_page(start_run, page):
    run = start_run(OCEAN)
    viewer, place = start_viewer(run, "--grid", "12x6", "--port", free_port())
    visit(page, place)
    expect(page.locator("#app")).to_be_visible()
    viewer.kill()
    wait_until(lambda: not viewer.alive)
    with ThreadingHTTPServer(("127.0.0.1", urlsplit(place[0]).port), Impostor) as server:
        server.heard = heard = []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        expect(page.locator("#refusal")).to_contain_text("Another viewer or program")
        page.fill("#token", run.folder.token())
        page.press("#token", "Enter")
        expect(page.locator("#refusal")).to_contain_text("not this viewer's address")
        server.shutdown()
    assert all(path.startswith("/api/") for path, _ in heard)
    assert {shown for _, shown in heard} == {f"Bearer {place[1]}"}

    _, (address, key) = start_viewer(run, "--grid", "12x6", "--name", "next")
    assert ask(address, key, "status").status == 200
    for secret in place[1], run.folder.token():
        with pytest.raises(HTTPError, match="401"):
            ask(address, secret, "status")
