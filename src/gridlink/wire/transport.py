"""Which kind of channel a run uses. One without TLS never loads OpenSSL."""

from collections.abc import Callable

from gridlink.config.spec import RunSpec
from gridlink.wire.channel import Channel
from gridlink.wire.folder import RunFolder


def channels(folder: RunFolder, run: RunSpec) -> Callable[..., Channel]:
    """What makes a `Channel` of a socket. It takes that class's arguments."""
    if not run.tls:
        return Channel
    from gridlink.wire.tls import Tls

    return Tls(folder.tls_file).channel
