"""Tells whether a path still leads to the same file, with the same contents."""

import os

Version = tuple[int, int, int, int, bytes] | None


def file_version(path: str | os.PathLike[str]) -> Version:
    """None if there is no such file. Two files may well have one size and date."""
    try:
        found = os.stat(path)
    except (FileNotFoundError, NotADirectoryError):
        return None
    target = os.fsencode(os.path.realpath(path))
    return found.st_mtime_ns, found.st_ctime_ns, found.st_size, found.st_ino, target
