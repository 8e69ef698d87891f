"""A stream ends when one producer rank closes, though the others may go on putting.

A put that would wait for a closed consumer ends its subscription, and a later job could then never
finish those reads. So the archiver closes last. No read can free such a put in this job, so if one
comes, the archiver fails without closing, and the run keeps its reads.
"""

import time
from collections.abc import Mapping
from contextlib import suppress
from itertools import filterfalse

from gridlink import Link, RunHandle
from gridlink.apps.pacer import has_ended
from gridlink.apps.polling import IN_BACKGROUND
from gridlink.errors import ConfigError, RunStopped, Timeout
from gridlink.spec import Coupling, MergedCoupling
from gridlink.status import Status

_LONGEST_PAUSE = 1.0


def outlast_producers(handle: RunHandle, link: Link, ends: Mapping[str, int]) -> None:
    """`ends` has the first read that each input lacks. Any put that waits for it ends the wait."""
    if not link.run_id or link.spec.checkpoint_every:  # Then more is kept for it once it closes.
        return
    inputs = [(link.couplings[n], t) for n, t in ends.items() if link.couplings[n].exists(t)]
    if any(isinstance(each, MergedCoupling) for each, _ in inputs):
        return  # Its other parts may go on, and must not be held.
    producers, pause = {each.producer for each, _ in inputs}, 0.01
    if all(link.run.components[name].ranks == 1 for name in producers):
        return
    with suppress(Timeout, RunStopped):
        while not handle.stopped:
            status = handle.status()
            if producers - {rank.component for rank in status.ranks if has_ended(rank)}:
                return  # One has been restarted.
            if (link.component, link.rank) in ((c.component, c.rank) for c in status.causes):
                for coupling, unread in inputs:
                    _refuse_if_ahead(status, coupling, unread)
            live = (rank for rank in status.ranks if rank.state in ("running", "waiting"))
            if producers.isdisjoint(rank.component for rank in live):
                return
            pause = min(2 * pause, _LONGEST_PAUSE)
            time.sleep(max(pause, len(status.ranks) / IN_BACKGROUND))


def _refuse_if_ahead(status: Status, coupling: Coupling, unread: int) -> None:
    ranks = [rank for rank in status.ranks if rank.component == coupling.producer]
    ranks.sort(key=lambda rank: rank.outputs.get(coupling.input.output, 0))
    for rank in filterfalse(has_ended, ranks):
        if rank.outputs.get(coupling.input.output, 0) >= coupling.held_from(unread):
            raise ConfigError(
                f"{coupling.key}: {coupling.producer} rank {next(filter(has_ended, ranks)).rank} "
                f"has closed, so the read at t={unread} cannot be made, and rank {rank.rank} would "
                f"put more than max_behind = {coupling.input.max_behind} reads from there. No read "
                "is lost. Let all its ranks end at the same step, or raise max_behind, and start "
                "the run again."
            )
