"""The file that says whose a broker's data folder is. Scratch disks outlive their runs."""

from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from gridlink.errors import ConfigError
from gridlink.util.checked_json import checked, with_digest
from gridlink.util.durable import sync_folder, write_whole
from gridlink.util.file_errors import GONE
from gridlink.util.own_files import PRIVATE, secure_folder
from gridlink.wire import heirs
from gridlink.wire.identity import Identity

FILE = "stamp.json"
COPY = "stamp.copy"
"""It has the same bytes, and is read if the first is damaged or gone."""


class Stamp(Struct, frozen=True):
    identity: Identity
    seal: str = ""
    """A hash of the token, where machines share no folder. It is known before the identity is."""


def read(disk: Path) -> Stamp | None:
    """The disk's stamp, or None if it has none. Raises `ConfigError` if no file of it is sound."""
    is_damaged = False
    for name in FILE, COPY:
        with suppress(*GONE):
            if found := _decode(disk / name):
                return found
            is_damaged = True
    if is_damaged:
        raise refusal(disk, f"has a damaged {FILE}, and so may belong to another run")
    return None


def _decode(file: Path) -> Stamp | None:
    with suppress(ValueError, msgspec.DecodeError):
        return msgspec.json.decode(checked(file.read_bytes()), type=Stamp)
    return None


def is_whole(disk: Path, stamp: Stamp) -> bool:
    """Whether both of the disk's files hold this stamp."""
    return all((disk / name).exists() and _decode(disk / name) == stamp for name in (FILE, COPY))


def write(disk: Path, stamp: Stamp) -> None:
    secure_folder(disk, PRIVATE, (), within=disk.parent)
    for name in FILE, COPY:
        write_whole(disk / name, with_digest(msgspec.json.encode(stamp)))
    sync_folder(disk.parent)


def has_data(disk: Path) -> bool:
    return any(heirs.newest(disk).glob("*.shard")) or any(disk.glob("etcd/disk/member"))


def check(disk: Path, own: Stamp) -> Stamp | None:
    """Give the disk's stamp, or None if it is unused. Raises `ConfigError` if it is not `own`."""
    found = read(disk)
    if found is None:
        if has_data(disk):
            raise refusal(disk, f"has no {FILE}, and so may belong to another run")
    elif found.seal != own.seal or own.identity.run not in ("", found.identity.run):
        raise refusal(disk, "belongs to another run")
    return found


def refusal(disk: Path, what: str) -> ConfigError:
    return ConfigError(
        f"{disk} {what}. It was left as it is. Put this run's own data folder in its place, or "
        "move it away: a broker that starts with none is given the other copy of each step."
    )
