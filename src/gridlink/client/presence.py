"""Whether a link is still its rank's, for those who write files outside the run."""

import os
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

from gridlink.client import admin
from gridlink.client.link import Link
from gridlink.config.quantities import origin_of
from gridlink.config.times.calendars import date_at
from gridlink.config.times.periods import Months
from gridlink.errors import ConfigError, RunStopped, Timeout
from gridlink.upgrade.lives import EarlierFolder
from gridlink.util.fence import Fence, Life
from gridlink.util.outside.claims import Claimant
from gridlink.util.outside.notes import hashed
from gridlink.util.starts import Past, Start
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import FENCED, REWOUND, STOPPED

_MOST_DENIALS = 3
"""A broker that has just lost its shard may still tell of an earlier life."""
_REPLAY = Past("replay", (Start("replay", "clean", 0, 0),))


def claimant_of(folder: RunFolder, past: Callable[[], Past]) -> Claimant:
    """The folder as its archives and recordings see it."""
    run = folder.manifest().run

    def date(t: int) -> str:
        return str(date_at(run.start, run.calendar, t)) if run.start else f"t={t}"

    def months_after(t: int, months: int) -> int:
        origin = origin_of(run.start, run.calendar)
        assert origin  # Only a run with a start has periods in months.
        return t + Months(months, origin)

    return Claimant(
        path=lambda: folder.path,
        run=hashed(f"files {folder.token()}".encode()),
        is_apart=folder.is_apart(),
        past=past,
        remembers=EarlierFolder(folder).remembers,
        has_other_folder_at=folder.has_other_folder_at,
        date=date,
        months_after=months_after,
    )


def live_past(link: Link) -> Past:
    return admin.past(link.folder, link.run.stalled)


def fence_for(link: Link, claimant: Claimant, folder: Path, passes: str) -> tuple[Claimant, Fence]:
    """A rank's way into an archive or a recording, and the claimant on whose behalf it writes.

    That claimant's `past` raises once the run has left the history in which the rank joined.
    """
    if not link.run_id:
        life = Life(_REPLAY.seal, link.component, link.rank, link.spec.ranks, 0, 0, 0)
        return replace(claimant, past=lambda: _REPLAY), Fence(folder, passes, life, lambda: None)
    seal = (joined := claimant.past()).seal

    def checked(now: Past) -> Past:
        if now.seal != seal or not seal:
            raise ConfigError(f"{link.folder.path} has been written anew since this rank joined.")
        if later := now.rewinds[len(link.rewinds) :]:
            raise RunStopped(f"{REWOUND}{min(later)}.")
        return now

    age = len(link.rewinds), link._session.generation, link._session.life
    life = Life(seal, link.component, link.rank, link.spec.ranks, *age)
    fence = Fence(folder, passes, life, partial(_confirm, link), link.folder.given_path)
    return replace(claimant, past=lambda: checked(claimant.past()), at_join=checked(joined)), fence


def _confirm(link: Link) -> None:
    """Returns once the run has said that this process is the link's rank, in its history."""
    deadline, denials = time.monotonic() + link.run.stalled, 0
    while True:
        if link.folder.stopped_file.exists():
            raise STOPPED.error()
        with suppress(Timeout):
            status = admin.status(link.folder)
            if later := status.rewinds[len(link.rewinds) :]:
                raise RunStopped(f"{REWOUND}{min(later)}.")
            for rank in status.ranks:
                if (rank.component, rank.rank) == (link.component, link.rank) and rank.pid:
                    if (rank.pid, rank.life) == (os.getpid(), link._session.life):
                        return
                    denials += 1
        if denials > _MOST_DENIALS:
            raise FENCED.error()
        if time.monotonic() > deadline:
            raise Timeout(f"The run no longer lists {link.component} rank {link.rank}.")
        time.sleep(0.5)
