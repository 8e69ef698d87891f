"""Whether a link is still its rank's, for those who write files outside the run."""

import os
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

from gridlink.client import admin
from gridlink.client.link import Link
from gridlink.cluster.metadata import COMMON
from gridlink.errors import RunStopped, Timeout
from gridlink.util.fence import Fence, Life
from gridlink.util.lives import Course, note_starts
from gridlink.wire.records import FENCED, REWOUND, STOPPED

_MOST_DENIALS = 3
"""A broker that has just lost its shard may still tell of an earlier life."""


def fence_for(link: Link, folder: Path, passes: str) -> Fence:
    run, age, home = "replay", (0, 0), None
    if link.run_id:
        run, home = link.run_id + link.folder.manifest().crossing, link.folder.given_path
        age = link._session.generation, link._session.life
    life = Life(run, link.component, link.rank, link.spec.ranks, len(link.rewinds), *age)
    return Fence(folder, passes, life, partial(_confirm, link), home)


def learn_starts(link: Link, timeout: float | None = None) -> Course | None:
    """Before lives are signed or judged. A machine's own folder may be older than the run."""
    identity = link.folder.manifest().identity if link.run_id else None
    if not identity or identity.run:
        return None
    view = admin.browse(link.folder, timeout or link.run.stalled, COMMON)
    note_starts(link.folder.path, [link.run_id, *filter(None, view.run.starts)])
    starts = tuple(name or link.run_id for name in view.run.latest_starts)
    ends = {name or link.run_id: end for name, end in view.run.broken_off.items()}
    return Course(starts, view.reached(), ends)


def _confirm(link: Link) -> None:
    """Returns once the run has said that this process is the link's rank, in its history."""
    deadline, denials = time.monotonic() + link.run.stalled, 0
    while link.run_id:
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
