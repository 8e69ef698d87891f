"""A poll that the `initial` file answers is not starved by a holder that is slower than it."""

import time

from tests.support.exchange.early_puts import early  # noqa: F401
from tests.support.exchange.polling import polled


def test_it_ends_though_every_answer_takes_longer_than_its_timeout(early, monkeypatch):  # noqa: F811
    _, air = early
    answer, wait, held = air._session._answer, air._poller.wait, []

    def hand_over(seconds):
        while held and held[0][0] + 0.3 < time.monotonic():
            answer(*held.pop(0)[1])
        return wait(min(seconds, 0.01))

    with air._lock, monkeypatch.context() as slow:
        slow.setattr(air._session, "_answer", lambda *reply: held.append((time.monotonic(), reply)))
        slow.setattr(air._poller, "wait", hand_over)
        assert polled(air, 0)["x"][0, 0] == 250
