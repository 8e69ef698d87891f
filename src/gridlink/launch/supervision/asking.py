"""A supervisor's question to the coordinator, which may have died with the ranks."""

import logging
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from threading import Thread
from typing import TypeVar

from gridlink.errors import PeerLost, PeerStalled, Timeout

log = logging.getLogger(__name__)

T = TypeVar("T")
_REST = 0.1
_QUIET_SECONDS = 5.0
"""A question that fails sooner has only met a broker that is starting again."""


def ask(
    question: Callable[[], T],
    seconds: float,
    meanwhile: Callable[[], None],
    stalled: float = 0,
    is_slow: Callable[[], bool] = lambda: False,
) -> T:
    """Repeat it for so long, or for `stalled` if a machine has yet to come, or the run `is_slow`.

    `meanwhile` looks after the brokers, and may raise to give up.
    """
    began = time.monotonic()
    while True:
        answer, asked_at = _in_background(question), time.monotonic()
        while not wait([answer], _REST).done:
            meanwhile()
        try:
            return answer.result()
        except (Timeout, PeerLost, PeerStalled) as error:
            if isinstance(error, PeerStalled):
                seconds = max(seconds, stalled)
            waited = time.monotonic() - began
            if waited > seconds and not (
                isinstance(error, Timeout) and waited < stalled and is_slow()
            ):
                raise
            if time.monotonic() - asked_at > _QUIET_SECONDS:
                log.warning("%s", error)
        time.sleep(_REST)
        meanwhile()


def _in_background(job: Callable[[], T]) -> Future[T]:
    """Unlike an executor's thread, this one does not keep the process from ending."""
    future: Future[T] = Future()

    def work() -> None:
        try:
            future.set_result(job())
        except Exception as error:
            future.set_exception(error)

    Thread(target=work, daemon=True).start()
    return future
