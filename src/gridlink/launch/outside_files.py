"""Whether a start or a rewind may go ahead, given the run's files outside its folder."""

from gridlink.util.starts import Past
from gridlink.wire.folder import RunFolder


def check(folder: RunFolder, past: Past) -> None:
    """Raises `ConfigError` if the last of the starts must not be made. It changes nothing."""
