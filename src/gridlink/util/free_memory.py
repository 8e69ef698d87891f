"""How much more memory this process can take before the kernel kills for it."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import psutil


class _Files(NamedTuple):
    limits: tuple[str, ...]
    usage: str
    cache: tuple[str, ...]
    """The lines of `memory.stat` that count as used, though the kernel would reclaim them."""


_VERSION_1 = _Files(
    ("memory.limit_in_bytes",),
    "memory.usage_in_bytes",
    ("total_active_file", "total_inactive_file"),
)
_VERSION_2 = _Files(
    ("memory.max", "memory.high"), "memory.current", ("active_file", "inactive_file")
)
_UNLIMITED = 1 << 62


def free_memory(root: Path = Path("/")) -> int:
    """In bytes. Slurm sets a job's limit on a cgroup above the task's own."""
    free = [psutil.virtual_memory().available]
    for folder, files in _cgroups(root):
        with suppress(FileNotFoundError):  # It has no memory controller, or a container hides it.
            limits = ((folder / name).read_text().strip() for name in files.limits)
            limit = min(_UNLIMITED if text == "max" else int(text) for text in limits)
            if limit < _UNLIMITED:
                stat = dict(map(str.split, (folder / "memory.stat").read_text().splitlines()))
                cache = sum(int(stat[name]) for name in files.cache)
                free.append(limit - int((folder / files.usage).read_text()) + cache)
    return max(0, min(free))


def _cgroups(root: Path) -> Iterator[tuple[Path, _Files]]:
    for line in (root / "proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        if not controllers or "memory" in controllers.split(","):
            own, files = Path(path.lstrip("/")), _VERSION_1 if controllers else _VERSION_2
            for group in (own, *own.parents):
                yield root / "sys/fs/cgroup" / controllers / group, files
