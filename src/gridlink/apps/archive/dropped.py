"""A stop drops every guest with its unread steps. An archiver must not take that for success."""

from collections.abc import Mapping

from gridlink import Link, RunHandle
from gridlink.errors import ConfigError, DataLost
from gridlink.spec import Coupling
from gridlink.status import Status


def require_saved_reads(handle: RunHandle, link: Link, due: Mapping[str, int]) -> None:
    """Raise `DataLost` if the stopped run had saved the puts of one of these reads, by input."""
    try:
        status = handle.last_status()
    except ConfigError:  # The stop has left none on this machine.
        return
    if status.rewinds != link.rewinds:  # An earlier job has left it, and its steps are forgotten.
        return
    for name, t in due.items():
        if all(_was_saved(status, part, t) for part in link.couplings[name].each_part()):
            raise DataLost(
                f"The run stopped before this guest had archived {name} at t={t}, so the archive "
                "lacks that read and any later ones. A rewind to an earlier cut has them put "
                "again. A job always waits for an archiver that is a component of its run file."
            )


def _was_saved(status: Status, part: Coupling, t: int) -> bool:
    """A producer's rank that nobody needs may have closed without a put."""
    ranks = [rank for rank in status.ranks if rank.component == part.producer]
    busy = [rank for rank in ranks if rank.state != "closed" or rank.time is not None]
    unsaved = min((rank.outputs.get(part.input.output, 0) for rank in busy), default=0)
    return part.exists(t) and part.window(t)[1] < unsaved
