"""Tells one boot of a kernel from any other."""

from functools import cache
from pathlib import Path

import xxhash


@cache
def boot_id() -> bytes:
    return Path("/proc/sys/kernel/random/boot_id").read_bytes()


def boot_number(machine: str) -> int:
    """Containers share their host's kernel, but not its files. So the machine's name counts too."""
    return xxhash.xxh3_64_intdigest(boot_id() + machine.encode())
