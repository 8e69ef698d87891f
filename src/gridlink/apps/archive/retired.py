"""Brings to the run's history the files that no archiver is writing just now.

Their input may have been removed, their guest may have finished, or their archiver may have gone to
another folder. If a backup makes the files valid again before anybody goes on, they are put back.
"""

import logging
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path

from gridlink import RunHandle
from gridlink.apps.archive import hooks
from gridlink.apps.archive.contents import HIDDEN, PASSES
from gridlink.apps.archive.files import InputFiles, page_of
from gridlink.apps.archive.upgrade.pages import converted, earlier_inputs
from gridlink.apps.archive.zarr_series import every_series
from gridlink.apps.consumer import Consumer
from gridlink.errors import ConfigError, GridlinkError
from gridlink.util.fence import Fence, as_visitor
from gridlink.util.outside import manifest, notes
from gridlink.util.outside.claims import Claim, Claimant, is_recording
from gridlink.util.outside.hold import give_seal, returning, settle
from gridlink.util.outside.manifest import DamagedManifest, Page
from gridlink.util.outside.stretches import EARLIER

log = logging.getLogger(__name__)


def take_back_retired(consumer: Consumer, out: Path, contents: Mapping[str, str]) -> None:
    """Before the rank joins. `contents` tells what each of its own inputs writes."""
    handle = consumer.handle
    claimant = hooks.claimant(handle, consumer.run.stalled)
    _visit_all(handle, claimant, out, contents)
    if consumer.own_rank == 0:
        take_back_elsewhere(handle, claimant, out)


def take_back_elsewhere(handle: RunHandle, claimant: Claimant, out: Path | None = None) -> None:
    """In all the run's archives but `out`. Their faults stop no run."""
    for folder in notes.known_folders(handle.path):
        try:
            is_own = out and out.exists() and folder.exists() and folder.samefile(out)
            if not (is_own or is_recording(folder)):
                _visit_all(handle, claimant, folder, {})
        except (OSError, GridlinkError) as error:
            log.warning("%s may keep files that the run has abandoned: %s", folder, error)


def convert(handle: RunHandle, out: Path) -> None:
    """Write the pages that an earlier release's files lack, so that a start can check them."""

    def work(name: str, fence: Fence) -> None:
        if page := due(fence.root, name):
            manifest.write(fence.root, name, page)

    def due(root: Path, name: str) -> Page | None:
        page, claimant = page_of(handle, root, out, name), hooks.claimant(handle)
        if not (page and page.holder.start == EARLIER):
            return None
        if Claim(claimant, claimant.past(), out, name, page).original():
            notes.forget_folder(handle.path, out)
            return None
        return page

    for name in inputs_in(out):
        if due(out, name):
            as_visitor(out, PASSES, partial(work, name))


def inputs_in(out: Path) -> list[str]:
    return sorted({*manifest.names(out), *earlier_inputs(out)})


def _visit_all(handle: RunHandle, claimant: Claimant, out: Path, own: Mapping[str, str]) -> None:
    for name in inputs_in(out):
        try:
            if name in own and (out / HIDDEN / f"{name}-{own[name]}").exists():
                continue  # The rank itself will see to those.
            if page := page_of(handle, out, out, name):
                _visit(handle, claimant, out, name, page)
        except ConfigError as error:
            log.warning("%s is left as it is. %s", name, error)


def _visit(handle: RunHandle, claimant: Claimant, out: Path, name: str, page: Page) -> None:
    def due(page: Page | None) -> Claim | None:
        if page is None or page.run != claimant.run:
            return None
        claim = Claim(claimant, claimant.past(), out, name, page)
        return claim if _needs_a_visit(claim) else None

    def work(fence: Fence) -> None:
        files = _files(handle, fence, out, name)
        if claim := due(files.page()):
            settle(claim, fence, files)
            manifest.write(fence.root, name, claim.page)

    if due(page):
        as_visitor(out, PASSES, work)


def _needs_a_visit(claim: Claim) -> bool:
    holder, own, past = claim.page.holder, claim.as_holder(), claim.past
    is_listed = holder.start in ("", EARLIER, *(start.id for start in past.starts))
    if claim.claimant.is_apart and not (past.seal and is_listed):
        return False  # What one machine knows of the run may be out of date.
    if claim.original() or not (past.seal or claim.owns_all):
        return False
    is_own = holder.seal == own.seal or claim.owns_all
    if is_own and (holder.start == EARLIER or holder.folder != own.folder):
        return True
    is_in_its_place = is_own or holder.folder == own.folder
    return bool(claim.verdict().stale or (is_in_its_place and returning(claim)))


def _files(handle: RunHandle, fence: Fence, out: Path, name: str) -> InputFiles:
    series = [each for part in ("", "monthly") for each in every_series(name, fence.root, part)]
    return InputFiles(fence.root, series, partial(page_of, handle, fence.root, out, name))


def adopt(
    handle: RunHandle, claimant: Claimant, out: Path, lag_of: Callable[[str], int | None]
) -> list[str]:
    """Give the run's files there the folder's seal name, and move the stale ones.

    `lag_of` tells for an input what its stretches do not. It returns the inputs that it adopted.
    """
    adopted = set[str]()

    def work(name: str, fence: Fence) -> None:
        files = _files(handle, fence, out, name)
        try:
            page = manifest.read(fence.root, name)
        except DamagedManifest:
            manifest.write_last(fence.root, name, None)
            page = None
        if page is None or page.holder.start == EARLIER:
            page = converted(handle, out, name, is_adopted=True) or page
        if page and page.run == claimant.run:
            page.assume_lag(lag_of(name))
            claim = Claim(claimant, claimant.past(), out, name, page, is_adopting=True)
            settle(claim, fence, files)
            give_seal(page, claim.past.seal)
            manifest.write(fence.root, name, page)
            adopted.add(name)

    for name in inputs_in(out):
        as_visitor(out, PASSES, partial(work, name))
    return sorted(adopted)
