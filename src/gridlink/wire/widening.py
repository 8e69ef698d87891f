"""What a stand-in notes in the run's folder when its files need a mask of fewer cells."""

from pathlib import Path

from gridlink.util.durable import sync_folder, write_whole


def request(folder: Path) -> Path:
    """If it exists, the run's next start makes a carryover, after which masks can widen."""
    return folder / "widen"


def note(folder: Path, narrow: str, wide: str) -> None:
    """The grids with these digests differ only in that `wide` masks fewer cells."""
    (notes := folder / "widened").mkdir(exist_ok=True)
    sync_folder(folder)
    write_whole(notes / f"{wide}.{narrow}", b"")


def lineage(folder: Path, digest: str) -> list[str]:
    """A grid's digest, and then those that it had before its mask widened."""
    earlier = (file.suffix[1:] for file in sorted(folder.glob(f"widened/{digest}.*")))
    return [digest, *(each for narrow in earlier for each in lineage(folder, narrow))]
