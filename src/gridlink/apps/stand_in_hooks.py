"""What a stand-in arranges with a run, beyond the public interface."""

from collections.abc import Mapping
from contextlib import AbstractContextManager

from gridlink import RunHandle
from gridlink.client import admin
from gridlink.client.join import joining_as
from gridlink.client.joining.mask_gate import note_masks
from gridlink.client.link import Link
from gridlink.config.coupling import couplings
from gridlink.upgrade.grids import Reading, readings
from gridlink.util import signals
from gridlink.wire import widening


def earlier_readings() -> list[Reading]:
    """How else its grids' files may have been read. Use only what `stored_grids` names."""
    return readings(unchecked=False)


def request_widening(handle: RunHandle) -> None:
    """Asks the run's next start for a carryover, without which no mask can widen."""
    widening.request(handle.path).touch()


def forgo_reads(handle: RunHandle, link: Link, input: str, until: int) -> None:
    """Before the link closes. Its reads before that time count as made, though not yet put."""
    served = couplings(link.run.components)
    with signals.held, link._turns:
        for cursor in link._inputs[input].cursors:
            cursor.skip_to(served[cursor.coupling.key].first_at(until))


def declare_timeless(handle: RunHandle, component: str) -> None:
    """Says that it keeps no state, so that the run may be rewound without its checkpoints."""
    admin.declare_role(handle._folder, component, "stand-in")


def declare_eastward(handle: RunHandle, component: str, fields: Mapping[str, set[str]]) -> None:
    """Names, by output, components that ignore the grid's angle. No guest may pair them."""
    admin.declare_eastward(handle._folder, component, fields)


def declare_regional(handle: RunHandle, component: str) -> None:
    """Says that it will join with a region of its grid, outside which no guest may read."""
    admin.declare_regional(handle._folder, component)


def declare_masking(handle: RunHandle, component: str) -> None:
    """Says that a later job may need a wider mask, so no rank begins one before it joins."""
    note_masks(handle._folder, component)


def as_stand_in() -> AbstractContextManager[None]:
    """A link that is made within it throws its reads away, so it needs no areas for them."""
    return joining_as("stand-in")
