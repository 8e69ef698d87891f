"""Now `util.exclusive`."""

from gridlink.util.exclusive import exclusively, unused

__all__ = ["exclusively", "unused"]
