"""A stop drops every guest with its unread steps. An archiver must not take that for success."""

from collections.abc import Mapping

from gridlink import Link, RunHandle
from gridlink.errors import ConfigError, DataLost
from gridlink.spec import Coupling


def require_saved_reads(handle: RunHandle, link: Link, due: Mapping[str, int]) -> None:
    """Raise `DataLost` if the stopped run had saved the puts of one of these reads, by input."""
    unsaved = handle.last_unsaved() or _unsaved_by_status(handle, link)
    for name, t in due.items():
        if all(_was_saved(unsaved, part, t) for part in link.couplings[name].each_part()):
            raise DataLost(
                f"The run stopped before this guest had archived {name} at t={t}, so the archive "
                "lacks that read and any later ones. A rewind to an earlier cut has them put "
                "again. A job always waits for an archiver that is a component of its run file."
            )


def _unsaved_by_status(handle: RunHandle, link: Link) -> dict[str, int]:
    """By "component.output", the first put that the run's last status does not show as saved."""
    try:
        status = handle.last_status()
    except ConfigError:  # The stop has left none on this machine.
        return {}
    if status.rewinds != link.rewinds:  # An earlier job has left it, and its steps are forgotten.
        return {}
    unsaved: dict[str, int] = {}
    for rank in status.ranks:
        is_busy = rank.state != "closed" or rank.time is not None  # Or nobody needed its puts.
        spec = link.run.components.get(rank.component)
        for output in spec.outputs if spec and is_busy else ():
            key, t = f"{rank.component}.{output}", rank.outputs.get(output, 0)
            unsaved[key] = min(t, unsaved.get(key, t))
    return unsaved


def _was_saved(unsaved: Mapping[str, int], part: Coupling, t: int) -> bool:
    first = unsaved.get(f"{part.producer}.{part.input.output}", 0)
    return part.exists(t) and part.window(t)[1] < first
