"""One call of a rank, until it has its answer."""

from collections.abc import Callable
from pathlib import Path
from typing import Generic, TypeVar

from gridlink.client.net.poller import Connection
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.records import Placement, not_back
from gridlink.wire.report import Failure

R = TypeVar("R", bound=m.Reply)


class PendingCall(Generic[R]):
    __slots__ = (
        *("answered", "attachment", "body", "connection", "expects", "failure", "message"),
        *("reply", "raised", "sent", "taken", "why"),
    )

    def __init__(self, message: m.Call | m.Request, expects: type[R], body: Body | None) -> None:
        self.message, self.expects, self.body = message, expects, body
        self.attachment = 0
        """The one on which it was last sent."""
        self.connection: Connection | None = None
        self.sent = 0.0
        """When that was at the latest, once it has been found to be late."""
        self.reply: R | None = None
        self.failure: Failure | None = None
        self.raised: Failure | None = None
        """What a put's wait ended in, for its receipt."""
        self.taken = False
        """A broker has said that it is in hand."""
        self.why = ""
        self.answered: Callable[[], None] | None = None

    def has_failed(self) -> bool:
        return self.failure is not None

    def is_in_hand(self, may_travel: bool) -> bool:
        """At each tick. A request's notice lasts for one, since the coordinator may die unseen."""
        taken, connection = self.taken, self.connection
        self.taken &= not isinstance(self.message, m.Request)
        if connection and connection.drained:
            connection.drained, taken = False, taken or may_travel
        return taken

    def unserved(
        self,
        seconds: float,
        who: tuple[str, int],
        placement: Placement | None,
        folder: Path,
        at_file_limit: bool,
        stall: str,
    ) -> Failure:
        """Why the rank gives it up, when no broker has taken it in hand."""
        message = self.message
        holders = " and ".join(holder.name for holder in placement.holders) if placement else ""
        if isinstance(message, m.Request):
            silent = f"the coordinator of the run in {folder} has"
        else:
            silent = f"this rank's two brokers{f' ({holders})' if holders else ''} have"
        text = (
            f"{silent} not answered for {seconds:.0f} s. Fewer than two brokers may be running, "
            "or a disk may be full or stuck: see `gridlink status`, and start missing brokers "
            "with `gridlink up`."
        )
        error = "PeerLost"
        if placement and placement.awaits:
            text = f"this rank's shard cannot go on: {not_back(placement.awaits)}."
        elif at_file_limit:
            text = "this process is at its limit of open files, and cannot dial its brokers."
        elif stall := stall if isinstance(message, m.Call) else self.why:
            text = f"{stall} If they are only slow, raise timeouts.stalled."
            error = "PeerStalled"
        reads = isinstance(message, m.Get | m.GetOldestRead | m.GetCoverage | m.ConfirmLife)
        kind = error if reads or isinstance(message, m.SecureRead) else "NotSaved"
        return Failure(kind, text, *who, getattr(message, "time", None))
