"""Which folder of a broker's disk holds its steps.

At first they lie in `data/NAME/` itself, which has the number 0. A broker that cannot be sure that
its predecessor has ended moves them to `data/NAME/heir-N/`: see `broker/storage/takeover.py`. Only
the folder with the highest number counts. The stamp and any etcd stay in `data/NAME/`.
"""

import re
from collections.abc import Iterator
from pathlib import Path

DRAFT = ".draft"
"""The suffix of an heir's folder while it is being filled."""
_NAME = re.compile(r"heir-([1-9][0-9]*)(\.\w+)?")


def folder_of(disk: Path, number: int) -> Path:
    return disk / f"heir-{number}" if number else disk


def folders(disk: Path) -> Iterator[tuple[int, Path]]:
    """The heirs' folders, finished or not, with their numbers."""
    for path in disk.glob("heir-*"):
        if match := _NAME.fullmatch(path.name):
            yield int(match[1]), path


def newest_number(disk: Path) -> int:
    return max((number for number, path in folders(disk) if not path.suffix), default=0)


def newest(disk: Path) -> Path:
    """The folder that holds the steps of the disk `data/NAME`."""
    return folder_of(disk, newest_number(disk))


def claimed_number(disk: Path) -> int:
    """The highest number that an heir has begun to take. Nobody with a lower one may write."""
    return max((number for number, _ in folders(disk)), default=0)


def shard_files(data: Path) -> list[Path]:
    """The shard files that count, on all the disks in a run's `data` folder."""
    return [file for disk in data.glob("*/") for file in newest(disk).glob("*.shard")]
