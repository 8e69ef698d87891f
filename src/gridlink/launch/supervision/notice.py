"""Why the supervisor is ending its tasks, so that a viewer can tell its page before it goes."""

from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path

from gridlink.wire.folder import RunFolder


@contextmanager
def posted(folder: RunFolder, text: str) -> Iterator[None]:
    """It is only for show, so it neither fails nor outwaits the file system."""
    with suppress(OSError):
        if text:
            Path(folder.path, "notice").write_text(text, errors="replace")
    try:
        yield
    finally:
        with suppress(OSError):
            Path(folder.path, "notice").unlink()


def rewinding(folder: RunFolder) -> AbstractContextManager[None]:
    return posted(folder, "The run is being rewound, so its latest steps are abandoned.")


def read(folder: RunFolder) -> str:
    with suppress(OSError):
        return Path(folder.path, "notice").read_text(errors="replace")
    return ""
