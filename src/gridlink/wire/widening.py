"""Notes in the run's folder of masks that have changed, or that a stand-in's files must widen."""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from pathlib import Path

from msgspec import Struct, json

from gridlink.config.spec import OutputSpec
from gridlink.util.durable import make_folder, sync_folder, write_whole
from gridlink.util.own_files import ONLY_OWNER_WRITES

WIDENED, REMASKED = "widened", "remasked"


def request(folder: Path) -> Path:
    """If it exists, the run's next start makes a carryover, after which masks can widen."""
    return folder / "widen"


class Miss(Struct, frozen=True):
    output: str
    time: int
    cell: int
    """One of those with values."""


def missed(folder: Path, component: str) -> Path:
    """Has a file HISTORY.TIME.OUTPUT for each put with values that a stand-in's sample missed.

    HISTORY is the number of rewinds until then, and TIME the last cut that may forget the put.
    The file holds a `Miss`, until that put is made or the user goes on without the values.
    """
    return folder / f"{component}.missed"


def note_miss(notes: Path, history: int, cut: int, miss: Miss) -> None:
    notes.mkdir(exist_ok=True)
    write_whole(notes / f"{history}.{cut}.{miss.output}", json.encode(miss), 0o666)


def noted_misses(notes: Path) -> list[Path]:
    return sorted(notes.glob("[0-9]*.*"))


def copy_misses(folder: Path, branch: Path) -> None:
    """A branch has its parent's rewinds and then its own cut, so the notes hold there too."""
    for notes in folder.glob(missed(Path(), "*").name):
        for note in noted_misses(notes):
            make_folder(branch / notes.name)
            write_whole(branch / notes.name / note.name, note.read_bytes(), 0o666)


def is_rewound(note: Path, rewinds: Sequence[int]) -> bool:
    history, cut = map(int, note.name.split(".")[:2])
    return any(each <= cut for each in rewinds[history:])


def open_misses(
    notes: Path, rewinds: Sequence[int], outputs: Mapping[str, OutputSpec]
) -> dict[Path, Miss]:
    """A rewind to just before a put that is ahead keeps it, if the other ranks have made it."""

    def may_stand(note: Path, miss: Miss) -> bool:
        output, since = outputs.get(miss.output), rewinds[int(note.name.split(".")[0]) :]
        return output is not None and all(output.boundary(cut) > miss.time for cut in since)

    texts = {note: note.read_bytes() for note in noted_misses(notes)}
    misses = {note: json.decode(text, type=Miss) for note, text in texts.items() if text}
    return {note: miss for note, miss in misses.items() if may_stand(note, miss)}


def settle(note: Path) -> None:
    write_whole(note, b"", 0o666)


def note(folder: Path, old: str, new: str, how: str = WIDENED) -> None:
    """The grids with these digests differ only in their masks."""
    (notes := folder / how).mkdir(ONLY_OWNER_WRITES, exist_ok=True)
    sync_folder(folder)
    write_whole(notes / f"{new}.{old}", b"")


def lineage(folder: Path, digest: str, *also: str) -> list[str]:
    """A grid's digest, and those that it had before it widened, or `also` changed in other ways.

    Those other changes count in both directions, since they may have been undone.
    """
    earlier = defaultdict(list)
    for file in sorted(file for how in (WIDENED, *also) for file in folder.glob(f"{how}/*")):
        earlier[file.stem].append(file.suffix[1:])
        if file.parent.name in also:
            earlier[file.suffix[1:]].append(file.stem)
    found = [digest]
    for each in found:  # A mask may come back.
        found += earlier.pop(each, ())
    return [*dict.fromkeys(found)]
