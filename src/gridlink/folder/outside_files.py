"""Whether a start or a rewind may go ahead, given the run's archives and recordings."""

import logging
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

from gridlink.client.presence import claimant_of
from gridlink.errors import ConfigError
from gridlink.util.outside import manifest, notes
from gridlink.util.outside.claims import Claim, Claimant, is_recording
from gridlink.util.starts import Past, Start
from gridlink.wire.folder import RunFolder

log = logging.getLogger(__name__)


def check(folder: RunFolder, past: Past) -> None:
    """Raises `ConfigError` if the last of the starts must not be made. It changes nothing.

    A run that rewinds by itself is also checked for a rewind to its last cut, so that no question
    comes in the middle of a job.
    """
    if not folder.token_file.exists():
        return  # The start makes a new one, and no file is of that.
    claimant, start = claimant_of(folder, lambda: past), past.starts[-1]
    rewind = Start("", "rewind", start.time, len(past.rewinds) + 1)
    rewound = Past(past.seal, (*past.starts, rewind), (*past.rewinds, start.time), past.earlier)
    may_rewind = start.kind != "rewind" and folder.manifest().run.rewinds_by_itself
    for root in notes.known_folders(folder.path):
        for claim in claims(folder, claimant, root):
            if claim.original():
                continue
            claim.refuse_foreign(claim.verdict().stale)
            claim.refuse_unknown_lag()
            if may_rewind:
                later = replace(claim, past=rewound)
                later.refuse_foreign(later.verdict().stale, " if it went back to its last cut")
                later.refuse_unknown_lag()


def claims(folder: RunFolder, claimant: Claimant, root: Path) -> Iterator[Claim]:
    """On each of the run's inputs there. A folder that cannot be read just now has none."""
    try:
        if is_recording(root):
            from gridlink.client.offline.recording_manifest import pages

            found = pages(folder, claimant, root)
        else:
            found = {
                name: page for name in manifest.names(root) if (page := manifest.read(root, name))
            }
    except (OSError, ConfigError) as error:
        log.warning("%s cannot be checked for files that the run has abandoned: %s", root, error)
        return
    for name, page in found.items():
        if page.run == claimant.run:
            yield Claim(claimant, claimant.past(), root, name, page)
