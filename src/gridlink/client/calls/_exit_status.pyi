def append_at_exit(path: bytes, /) -> None:
    """Adds a space and this process's status to the file. The status 0 creates none."""
