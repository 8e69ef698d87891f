"""Which file system a path is on, or would be."""

from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

import psutil


class Mount(NamedTuple):
    point: str
    kind: str
    options: list[str]

    @property
    def is_in_memory(self) -> bool:
        return self.kind in ("tmpfs", "ramfs", "rootfs", "devtmpfs")


def mounts_of(paths: Iterable[Path]) -> dict[Path, Mount]:
    """Inside a chroot, a path may have none that is known."""
    table = {
        Path(each.mountpoint): Mount(each.mountpoint, each.fstype, each.opts.split(","))
        for each in psutil.disk_partitions(all=True)
    }
    found = {}
    for path in paths:
        real = path.resolve()
        if point := next((each for each in (real, *real.parents) if each in table), None):
            found[path] = table[point]
    return found
