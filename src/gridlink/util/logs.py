"""The log files of brokers and ranks."""

import logging
import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from queue import SimpleQueue
from threading import Event, Thread

from gridlink.util.file_errors import outwaiting
from gridlink.util.own_files import ONLY_OWNER_WRITES

_PATIENCE = 0.1


class _LogFile(logging.FileHandler):
    def flush(self) -> None:
        with suppress(OSError):  # Its disk may be full. Standard error has the line.
            super().flush()


class _Unblocking(logging.Handler):
    """A broker that waited for a stalled file system to take a line would pass for dead.

    It does wait for a moment, so that a crash leaves the lines before it.
    """

    def __init__(self, handlers: list[logging.Handler]) -> None:
        super().__init__()
        self._handlers = handlers
        self._lines: SimpleQueue[tuple[str, Event]] = SimpleQueue()
        self._written = Event()
        self._written.set()
        Thread(target=self._write, name="log", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        try:
            line = self.format(record)
        except Exception:
            return self.handleError(record)
        keeps_up, self._written = self._written.is_set(), Event()
        self._lines.put((line, self._written))
        if keeps_up:
            self._written.wait(_PATIENCE)

    def flush(self) -> None:
        self._written.wait()

    def _write(self) -> None:
        while True:
            line, written = self._lines.get()
            with suppress(Exception):  # This thread must outlive a shortage of memory.
                for handler in self._handlers:
                    handler.handle(logging.makeLogRecord({"msg": line}))
            written.set()


def log_as_broker(file: Path | None = None) -> None:
    """Send this process's log to its standard error, with times, and to the end of a file."""
    handlers: list[logging.Handler] = [logging.StreamHandler()]
    if file:
        file.parent.mkdir(ONLY_OWNER_WRITES, exist_ok=True)
        handlers.append(_LogFile(file))
    line = "%(asctime)s %(levelname)s %(name)s: %(message)s"
    logging.basicConfig(
        level=logging.INFO, format=line, handlers=[_Unblocking(handlers)], force=True
    )


def reword_log(reword: Callable[[str], str]) -> None:
    """Pass each line of this process's log through `reword`. Only Gridlink's own processes do."""

    def rewrite(record: logging.LogRecord) -> bool:
        record.msg, record.args = reword(record.getMessage()), None
        return True

    for handler in logging.getLogger().handlers:
        handler.addFilter(rewrite)


@outwaiting
def open_log(path: Path) -> int:
    path.parent.mkdir(ONLY_OWNER_WRITES, exist_ok=True)
    return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)


@outwaiting
def tail(path: Path, start: int = 0, lines: int = 25, size: int = 16384) -> str:
    """The last lines written after the offset `start`, indented."""
    try:
        with open(path, "rb") as file:
            file.seek(max(start, file.seek(0, os.SEEK_END) - size))
            text = file.read().decode(errors="replace")
    except FileNotFoundError:
        return ""
    return "\n".join(f"    {line}" for line in text.rstrip().splitlines()[-lines:])
