"""What a run's folder may do with one input's files. Nothing here changes them.

A folder moves only the stale files that have its own seal name. If any other file is stale, the
folder is refused until the user says, with `gridlink adopt`, that no other folder needs the file.
"""

import os
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from shlex import quote

from gridlink.errors import ConfigError
from gridlink.util.outside import manifest, notes
from gridlink.util.outside.manifest import Holder, Page
from gridlink.util.outside.stretches import (
    Facts,
    Stretch,
    Verdict,
    count_heeded,
    count_shared,
    judge,
)
from gridlink.util.starts import Past


def is_recording(root: Path) -> bool:
    return (root / "recording.json").exists()


@dataclass(frozen=True)
class Claimant:
    """A run's folder, as its archives and recordings see it."""

    path: Callable[[], Path]
    run: str
    """As in a `Page`."""
    is_apart: bool
    """Whether it is one machine's own folder. That may be older than the run."""
    past: Callable[[], Past]
    remembers: Callable[[str], bool]
    """Whether its history has this start of an earlier release."""
    has_other_folder_at: Callable[[Path], bool]
    """Whether a copy of the folder, or its original, lies there."""
    date: Callable[[int], str]
    """A model time in words."""
    months_after: Callable[[int, int], int]
    """The model time that lies a number of months after another."""
    at_join: Past | None = None
    """A rank's. While that start holds the files, the rank need not ask the run again."""


@dataclass(frozen=True)
class Claim:
    """One folder's view of one input's files, at one point of the folder's history."""

    claimant: Claimant
    past: Past
    root: Path
    name: str
    page: Page
    is_adopting: bool = False
    """Whether the user has said that all the files are this folder's."""

    def as_holder(self) -> Holder:
        start = self.past.starts[-1].id if self.past.starts else ""
        folder, place = self.claimant.path().resolve(), self.root.resolve()
        return Holder(start, self.past.seal, os.fsencode(folder), os.fsencode(place))

    def facts(self) -> Facts:
        claimant, page = self.claimant, self.page
        progress = None if claimant.is_apart else notes.progress(claimant.path(), page.id)
        return Facts(
            claimant.remembers,
            claimant.months_after,
            progress,
            page.is_guest,
            page.rewinds,
            claimant.is_apart,
        )

    def verdict(self, stretches: list[Stretch] | None = None) -> Verdict:
        """On the page's stretches, unless others are given."""
        stretches = self.page.stretches if stretches is None else stretches
        return judge(stretches, self.past, self.facts())

    @property
    def owns_all(self) -> bool:
        """Whether the files are inside the folder, and so were copied or restored with it.

        That is not so if another folder has written to this very place from outside.
        """
        holder = self.page.holder
        place, folder = Path(os.fsdecode(holder.place)), Path(os.fsdecode(holder.folder))
        is_lodger = place == self.root.resolve() and not place.is_relative_to(folder)
        is_inside = notes.is_inside(self.root, self.claimant.path())
        return self.is_adopting or (is_inside and not is_lodger)

    def foreign(self, stretches: Iterable[Stretch]) -> list[Stretch]:
        """Those that this folder may not move."""
        return [] if self.owns_all else [s for s in stretches if s.seal != self.past.seal]

    def original(self) -> Path | None:
        """The other folder of the run that holds the files, if this one is only its copy.

        A copy of the files is free for the taking, while the holder still has those it wrote.
        """
        holder = self.page.holder
        if holder.seal == self.past.seal or not holder.folder or self.owns_all:
            return None
        folder, place = Path(os.fsdecode(holder.folder)), Path(os.fsdecode(holder.place))
        if not self.claimant.has_other_folder_at(folder):
            return None
        if holder.place and os.path.exists(place) and not place.samefile(self.root):
            theirs = manifest.read(place, self.name)
            if theirs and theirs.id == self.page.id:
                return None
        return folder

    def refuse_a_copy(self) -> None:
        if original := self.original():
            raise ConfigError(
                f"{self._root} has {self.name} from another run, such as a copy of this one or its "
                f"original: the one in {original}. Write to another folder: no read is lost. If "
                f"that run will not go on, {self._adopt(self._root)} gives its files to this one."
            )

    def refuse_foreign(self, stale: Iterable[Stretch], when: str = "") -> None:
        """`when` names the occasion on which they would become stale, if they are not yet."""
        if foreign := self.foreign(stale):
            date = self.claimant.date
            raise ConfigError(
                f"{self._root} has files of {self.name}, up to {date(foreign[-1].last)}, that "
                f"this run's history {'would lack' if when else 'lacks'}{when}. They may be from "
                "another run, such as a copy of this one or its original, since this folder was "
                "restored, copied or moved after they were written, or never wrote them. If no "
                f"other folder needs them, {self._adopt(self._root)} lets this one move them to "
                f"rewound/. To leave them alone, give {self._adopt('--none')}, and write to "
                "another folder. No read is lost."
            )

    def refuse_unknown_lag(self) -> None:
        """An earlier release's file that ends just at a cut is valid only if it had a lag."""
        shared = count_shared(self.page.rewinds, self.past.rewinds)
        for stretch in self.page.stretches:
            cuts = self.past.rewinds[count_heeded(stretch, shared) :] if stretch.lag is None else ()
            if not (cuts and stretch.first <= (cut := min(cuts)) <= stretch.last):
                continue
            if not (self.page.period and (stretch.last - cut) % self.page.period):
                raise ConfigError(
                    f"An earlier release wrote {self.name} in {self._root}, and did not note its "
                    f"lag. So the file that ends at {self.claimant.date(cut)} may or may not "
                    "outlast a rewind to that time. Give the guest's --lag, or 0 if it had none, "
                    f"with {self._adopt('--lag', 'DURATION', self._root)}."
                )

    @property
    def _root(self) -> str:
        return os.path.normpath(self.root)

    def _adopt(self, *words: str) -> str:
        folder = str(self.claimant.path())
        return f"`gridlink adopt --dir {' '.join(map(quote, [folder, *words]))}`"
