"""Bulk bytes, with the digest that vouches for them."""

import os
import weakref

from gridlink.regrid.blocks import Buffer as Buffer
from gridlink.wire._frames import Body as Body


class SharedFile:
    """An open file descriptor, closed when nothing refers to it."""

    def __init__(self, descriptor: int) -> None:
        self.descriptor = descriptor
        weakref.finalize(self, os.close, descriptor)

    def fileno(self) -> int:
        return self.descriptor
