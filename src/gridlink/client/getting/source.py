"""Where a read's rows arrive without a request: on the machine's board, or in packets."""

from typing import Protocol

from gridlink.wire.body import Buffer


class Source(Protocol):
    patience: float
    """How long a rank waits for them, before it asks its holders."""

    def await_rows(self, time: int, until: float) -> list[Buffer] | None:
        """None if they have not come by then, or will not."""

    def is_intact(self) -> bool:
        """Whether the rows that it last gave have stayed as they were."""

    def passed(self, time: int) -> None: ...
