"""The log files of brokers and ranks."""

import logging
import os
from contextlib import suppress
from pathlib import Path


class _LogFile(logging.FileHandler):
    def flush(self) -> None:
        with suppress(OSError):  # Its disk may be full. Standard error has the line.
            super().flush()


def log_as_broker(file: Path | None = None) -> None:
    """Send this process's log to its standard error, with times, and to the end of a file."""
    handlers: list[logging.Handler] = [logging.StreamHandler()]
    if file:
        file.parent.mkdir(parents=True, exist_ok=True)
        handlers.append(_LogFile(file))
    line = "%(asctime)s %(levelname)s %(name)s: %(message)s"
    logging.basicConfig(level=logging.INFO, format=line, handlers=handlers, force=True)


def open_log(path: Path) -> int:
    path.parent.mkdir(parents=True, exist_ok=True)
    return os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)


def tail(path: Path, start: int = 0, lines: int = 25, size: int = 16384) -> str:
    """The last lines written after the offset `start`, indented."""
    try:
        with open(path, "rb") as file:
            file.seek(max(start, file.seek(0, os.SEEK_END) - size))
            text = file.read().decode(errors="replace")
    except FileNotFoundError:
        return ""
    return "\n".join(f"    {line}" for line in text.rstrip().splitlines()[-lines:])
