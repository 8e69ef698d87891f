"""A look at a file system, for an event loop that must go on while the server hangs or fails."""

from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from typing import Generic, TypeVar

T = TypeVar("T")
_PATIENCE = 0.1


class LastAnswer(Generic[T]):
    """A call gives a new answer if one comes at once, and else the last that came."""

    def __init__(self, question: Callable[[], T]) -> None:
        self._question, self._thread = question, ThreadPoolExecutor(1, "look")
        self._answer = question()
        self._asked: Future[None] = self._thread.submit(lambda: None)
        self._asked.result()

    def __call__(self) -> T:
        if self._asked.done():
            self._asked = self._thread.submit(self._ask)
            if wait([self._asked], _PATIENCE).done:
                self._asked.result()
        return self._answer

    def _ask(self) -> None:
        with suppress(OSError):
            self._answer = self._question()
