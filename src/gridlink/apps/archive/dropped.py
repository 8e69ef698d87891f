"""A stop drops every guest with its unread steps. An archiver must not take that for success."""

from collections.abc import Mapping

from gridlink import Link, RunHandle
from gridlink.apps.archive import hooks
from gridlink.errors import DataLost
from gridlink.spec import Coupling


def require_saved_reads(handle: RunHandle, link: Link, due: Mapping[str, int] | None) -> None:
    """Raise `DataLost` unless the stopped run is known not to have saved these reads' puts.

    `due` is None if the stop came before the guest had learnt where it goes on.
    """
    reads = {name: c.first for name, c in link.couplings.items()} if due is None else due
    unsaved = hooks.unsaved_at_stop(handle, link) if reads else {}
    for name, t in reads.items():
        if all(_may_be_saved(unsaved, part, t) for part in link.couplings[name].parts_in(t)):
            read = f"its next read of {name}" if due is None else f"{name} at t={t}"
            doubt = ", if its puts were saved" * (unsaved is None or due is None)
            raise DataLost(
                f"The run stopped before this guest had archived {read}, so the archive "
                f"lacks that read and any later ones{doubt}. A rewind to an earlier cut has them "
                "put again. A job always waits for an archiver that is a component of its run file."
            )


def _may_be_saved(unsaved: Mapping[str, int] | None, part: Coupling, t: int) -> bool:
    key = f"{part.producer}.{part.input.output}"
    return part.exists(t) and (unsaved is None or part.window(t)[1] < unsaved.get(key, 0))
