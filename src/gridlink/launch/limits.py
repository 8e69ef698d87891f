"""Resource limits of the processes that Gridlink starts."""

import resource


def raise_file_limit() -> None:
    """A broker has a socket for each partner, and the usual soft limit is only 1,024."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))
