"""A stream ends when one producer rank closes, though the others may go on putting.

A put that would wait for a closed consumer ends its subscription, and a later job could then never
finish those reads. So the archiver closes last. No read can free such a put in this job, so if one
comes, the archiver fails without closing, and the run keeps its reads.
"""

import time
from collections.abc import Mapping
from contextlib import suppress

from gridlink import Link, RunHandle
from gridlink.apps.pacer import has_ended
from gridlink.apps.polling import IN_BACKGROUND
from gridlink.errors import ConfigError, RunStopped, Timeout
from gridlink.spec import Coupling
from gridlink.status import Status

_LONGEST_PAUSE = 1.0


def outlast_producers(handle: RunHandle, link: Link, ends: Mapping[str, int]) -> None:
    """`ends` has the first read that each input lacks."""
    if not link.run_id or link.spec.checkpoint_every:  # Then more is kept for it once it closes.
        return
    parts = [(part, t) for name, t in ends.items() for part in link.couplings[name].each_part()]
    parts = [(p, t) for p, t in parts if p.exists(t) and link.run.components[p.producer].ranks > 1]
    pause = 0.01
    with suppress(Timeout, RunStopped):
        while parts and not handle.stopped:
            status = handle.status()
            if parts := [(part, t) for part, t in parts if _goes_on(status, link, part, t)]:
                pause = min(2 * pause, _LONGEST_PAUSE)
                time.sleep(max(pause, len(status.ranks) / IN_BACKGROUND))


def _goes_on(status: Status, link: Link, coupling: Coupling, unread: int) -> bool:
    """Whether only some of the producer's ranks have ended. It raises if one waits for this one."""
    ranks = [rank for rank in status.ranks if rank.component == coupling.producer]
    ended = next(filter(has_ended, ranks), None)
    if ended is None:  # It has been restarted.
        return False
    live = [rank for rank in ranks if rank.state in ("running", "waiting")]
    ahead = [
        r for r in live if r.outputs.get(coupling.input.output, 0) >= coupling.held_from(unread)
    ]
    if ahead and any((c.component, c.rank) == (link.component, link.rank) for c in status.causes):
        raise ConfigError(
            f"{coupling.key}: {coupling.producer} rank {ended.rank} has closed, so the read at "
            f"t={unread} cannot be made, and rank {ahead[0].rank} would put more than max_behind = "
            f"{coupling.input.max_behind} reads from there. No read is lost. Let all its ranks end "
            "at the same step, or raise max_behind, and start the run again."
        )
    return bool(live)
