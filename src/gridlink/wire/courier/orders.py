"""Orders for bundles, and the outlets that they are made from."""

import numpy as np

from gridlink.wire.courier import _native
from gridlink.wire.courier._native import order as order
from gridlink.wire.courier.core import Courier, encode
from gridlink.wire.messages import Put
from gridlink.wire.segment import Segment, rings

FROM_PIECES = -1
"""In place of the number of a plan of rows."""


class Outlet:
    """One output of one rank."""

    def __init__(self, courier: Courier, output: str) -> None:
        self.known = np.full(1, -1, np.int64)
        """No put up to this time is still to be committed."""
        beginning = encode(Put(output, 0))[:1] + encode(Put.__name__) + encode(output)
        self.item = _native.outlet(courier.item, beginning, self.known, rings())

    def aim(self, segment: Segment | None) -> None:
        """The commits in this segment may be sent."""
        _native.aim(self.item, segment.memory if segment else None)
