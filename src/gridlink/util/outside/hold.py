"""Takes hold of one input's files, and moves the stale ones away.

Every write and move goes through the writer's pass (`util/fence.py`). A writer uses its pass only
after it has found, under the fence's lock, that its folder may hold the files. Whoever takes the
hold from it removes that pass. So no write needs a lock of its own, and yet a process that has
lost the hold can change nothing, even if it was frozen in the middle of a write.
"""

import os
from collections.abc import Callable
from pathlib import Path
from typing import Protocol

from msgspec.structs import replace

from gridlink.errors import ConfigError
from gridlink.util.fence import Fence
from gridlink.util.outside import manifest, notes
from gridlink.util.outside.claims import Claim, Claimant
from gridlink.util.outside.manifest import Holder, Move, Page, Taking
from gridlink.util.outside.stretches import (
    EARLIER,
    Progress,
    Stretch,
    Verdict,
    count_heeded,
    count_shared,
    unclean_start_after,
)
from gridlink.util.starts import Past


class Files(Protocol):
    """One input's, in an archive or a recording. They are reached through the fence."""

    def page(self) -> Page | None:
        """Their page as it is now, or as an earlier release's notes give it."""

    def take_back(self, verdict: Verdict) -> list[Move]:
        """Move those that the verdict does not keep to `rewound/`."""

    def put_back(self, moves: list[Move]) -> None: ...


def new_page(run: str, content: str, holder: Holder | None = None) -> Page:
    holder = holder or Holder("", "", b"", b"")
    return Page(id=os.urandom(8).hex(), run=run, content=content, holder=holder)


def returning(claim: Claim) -> list[Taking]:
    """The latest takings whose files the run's history has again, at least in part."""
    found: list[Taking] = []
    stretches = claim.page.stretches
    for taking in reversed(claim.page.taken):
        if _stands(taking, claim.past):
            break
        whole = _joined(stretches, taking.stretches)
        if claim.verdict(whole).kept == claim.verdict(stretches).kept:
            break
        found, stretches = [*found, taking], whole
    return found


def _stands(taking: Taking, past: Past) -> bool:
    """Whether the history has the start that moved the files, and wrote none of them later.

    A restored backup moves files before its next start, so under a start that their writer had too.
    """
    names = [start.id for start in past.starts]
    if taking.start not in names:
        return False
    later = {*names[names.index(taking.start) + 1 :]}
    return not any(each.start in later for each in taking.stretches)


def settle(
    claim: Claim, fence: Fence, files: Files, check: Callable[[], None] = lambda: None
) -> None:
    """Make the claimant the holder, and the files those of its history. It has the fence's turn.

    The caller then writes the claim's page. `check` may refuse for reasons of its own.
    """

    def refuse() -> None:
        claim.refuse_a_copy()
        claim.refuse_foreign(claim.verdict().stale)
        claim.refuse_unknown_lag()
        check()

    refuse()
    page, past = claim.page, claim.past
    is_upgrade = page.holder.start.startswith(EARLIER)
    if is_upgrade or page.holder.seal != past.seal or claim.verdict().stale:
        # Those who lose their passes now must find no holder, or they would go on without a turn.
        manifest.write(fence.root, claim.name, replace(page, holder=replace(page.holder, start="")))
        fence.revoke(lambda life: (life.run, life.history) != (past.seal, len(past.rewinds)))
        for latest in (files.page() or page).stretches[-1:]:
            page.extend(latest.last)
        refuse()
    for taking in returning(claim):
        files.put_back(taking.moves)
        page.stretches = _joined(page.stretches, page.taken.pop().stretches)
    verdict, owns_all, holder = claim.verdict(), claim.owns_all, claim.as_holder()
    if verdict.stale:
        page.taken.append(Taking(holder.start, verdict.stale, files.take_back(verdict)))
        manifest.write_last(fence.root, claim.name, None)
    page.stretches = verdict.kept
    if owns_all:
        give_seal(page, past.seal)
    page.holder = holder


def give_seal(page: Page, seal: str) -> None:
    for stretches in page.stretches, *(taking.stretches for taking in page.taken):
        stretches[:] = [replace(each, seal=seal) for each in stretches]


def _joined(kept: list[Stretch], returned: list[Stretch]) -> list[Stretch]:
    """In order, and with a stretch that was divided made whole again."""
    found: list[Stretch] = []
    for each in sorted([*kept, *returned], key=lambda stretch: stretch.first):
        if found and replace(found[-1], first=each.first, last=each.last) == each:
            found[-1] = replace(found[-1], last=max(each.last, found[-1].last))
        else:
            found.append(each)
    return found


class Hold:
    """One rank's hold on the files of an input that it writes."""

    def __init__(
        self,
        claimant: Claimant,
        fence: Fence,
        root: Path,
        name: str,
        files: Files,
        lag: int = 0,
        lag_months: int = 0,
    ) -> None:
        """The lags are those of the stretches that it will write."""
        self._claimant, self._fence, self._files = claimant, fence, files
        self._root, self._name, self._lag, self._lag_months = root, name, lag, lag_months
        self._claim: Claim

    def take(
        self,
        content: str,
        is_guest: bool,
        unread: Callable[[], int],
        go_back: Callable[[Page, tuple[int, ...]], None],
    ) -> None:
        """Before the rank writes, and again whenever it has lost its pass.

        `unread` gives the time of the rank's next file. Only the first rank to come does any work.
        It calls `go_back` with the page, and the cuts that no writer has heeded yet.
        """
        if self._is_held(seen := self._claimant.at_join or self._claimant.past(), content):
            return
        with self._fence.queue():
            if self._is_held(seen, content):
                return
            with self._fence.turn():
                page = self._files.page()
                now = self._claimant.past()  # Only now, so that it lists any start of the page.
                if page is None or page.content != content:
                    holder = replace(page.holder, folder=b"", place=b"") if page else None
                    page = new_page(self._claimant.run, content, holder)
                page.assume_lag(min(self._lag, 1))  # The period may have been shorter then.
                claim = Claim(self._claimant, now, self._root, self._name, page)
                settle(claim, self._fence, self._files, lambda: _refuse_doubt(claim, unread))
                go_back(page, _heed(page, now.rewinds))
                page.is_guest, page.taken = is_guest, []
                notes.note_folder(self._claimant.path(), self._root)
                manifest.write(self._fence.root, self._name, page)
                self._claim = claim

    def _is_held(self, past: Past, content: str) -> bool:
        page = manifest.read(self._fence.root, self._name)
        if page is None or page.taken or (page.content, page.rewinds) != (content, past.rewinds):
            return False
        claim = Claim(self._claimant, past, self._root, self._name, page)
        own = claim.as_holder()
        if (page.holder.start, page.holder.seal) != (own.start, own.seal):
            return False
        if any(each.lag is None for each in page.stretches):
            return False
        notes.note_folder(self._claimant.path(), self._root)
        self._claim = claim
        return True

    def has(self, time: int) -> bool:
        """Whether a file of that time or a later one has been written, as far as the rank knows."""
        return any(each.last >= time for each in self._claim.page.stretches[-1:])

    def owns_from(self, time: int) -> bool:
        return not self._claim.foreign(_from(self._claim.page.stretches, time).stale)

    def refuse_foreign_from(self, time: int) -> None:
        self._claim.refuse_foreign(_from(self._claim.page.stretches, time).stale)

    def note(self, time: int) -> None:
        """Before an archive's file appears. One that is only written again keeps its start."""
        if self.has(time):
            return
        if not self._is_latest():
            is_noted = not self._claimant.is_apart and notes.can_note(self._claimant.path())
            self._change(lambda page: self.begin(page, time, time, is_noted))
        (page := self._claim.page).extend(time)
        if not self._claimant.is_apart:
            progress = Progress(page.stretches[-1].start, time)
            notes.note_progress(self._claimant.path(), page.id, progress)
        manifest.write_last(self._fence.root, self._name, page.stretches[-1])

    def begin(self, page: Page, first: int, last: int, is_noted: bool = False) -> None:
        """Add this start's stretch to the page, unless it is the latest already."""
        if not page.stretches or page.stretches[-1].start != page.holder.start:
            first = page.stretches[-1].last + 1 if page.stretches else first
            start, seal, rewinds = page.holder.start, page.holder.seal, len(page.rewinds)
            lags = self._lag, self._lag_months
            page.stretches.append(Stretch(start, seal, rewinds, first, last, *lags, is_noted))

    def give_up_from(self, time: int, move: Callable[[], object]) -> None:
        """`move` takes back the files from that time on, since the rank will write others."""

        def change(page: Page) -> None:
            self.refuse_foreign_from(time)
            move()
            manifest.write_last(self._fence.root, self._name, None)
            page.stretches = _from(page.stretches, time).kept

        self._change(change)

    def take_over_from(self, time: int) -> None:
        """The frames from that time on are this start's, since it will replace any that differ."""

        def change(page: Page) -> None:
            self.refuse_foreign_from(time)
            page.stretches = _from(page.stretches, time).kept
            self.begin(page, time, time)

        def is_done() -> bool:
            page = manifest.read(self._fence.root, self._name)
            latest = page.stretches[-1:] if page else []
            return any(s.start == self._claim.page.holder.start and s.first <= time for s in latest)

        with self._fence.queue():
            if not is_done():
                self._change(change)

    def _is_latest(self) -> bool:
        page = self._claim.page
        return any(each.start == page.holder.start for each in page.stretches[-1:])

    def _change(self, change: Callable[[Page], None]) -> None:
        with self._fence.turn():
            old = self._claim
            page = self._files.page() or old.page  # Somebody may have deleted the manifest.
            if (page.holder.seal, page.content) != (old.past.seal, old.page.content):
                raise ConfigError(f"Another run has taken {self._name} in {self._root}.")
            page.holder = replace(page.holder, start=page.holder.start or old.page.holder.start)
            self._claim = Claim(self._claimant, old.past, self._root, self._name, page)
            change(page)
            manifest.write(self._fence.root, self._name, page)


def _refuse_doubt(claim: Claim, unread: Callable[[], int]) -> None:
    """After an unclean start, a component's files past the cut are stale from its next read on."""
    for latest in () if claim.page.is_guest else claim.page.stretches[-1:]:
        if claim.foreign([latest]) and (cut := unclean_start_after(latest, claim.past)) is not None:
            first = max(unread(), claim.facts().first_abandoned(latest, cut))
            claim.refuse_foreign(_from([latest], first).stale)


def _from(stretches: list[Stretch], time: int) -> Verdict:
    """The verdict that all the files from that time on are stale."""
    return Verdict(
        [replace(s, last=min(s.last, time - 1)) for s in stretches if s.first < time],
        [replace(s, first=max(s.first, time)) for s in stretches if s.last >= max(s.first, time)],
    )


def _heed(page: Page, rewinds: tuple[int, ...]) -> tuple[int, ...]:
    """Give the page the run's rewinds. Returns the cuts that only one of the two had."""
    shared = count_shared(page.rewinds, rewinds)
    page.stretches = [replace(s, rewinds=count_heeded(s, shared)) for s in page.stretches]
    cuts, page.rewinds = page.rewinds[shared:] + rewinds[shared:], rewinds
    return cuts
