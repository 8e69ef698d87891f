"""Notes in the run's folder of masks that have changed, or that a stand-in's files must widen."""

from collections import defaultdict
from pathlib import Path

from gridlink.util.durable import sync_folder, write_whole
from gridlink.util.own_files import ONLY_OWNER_WRITES

WIDENED, REMASKED = "widened", "remasked"


def request(folder: Path) -> Path:
    """If it exists, the run's next start makes a carryover, after which masks can widen."""
    return folder / "widen"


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
