"""Which run a folder, a disk or a connection belongs to.

`cp -a` copies every byte of a folder, so no content tells a copy from its original. A folder
therefore records where it is. Found elsewhere, it was copied if the original is still to be found,
or if a move would have kept its inode. A copy that is started becomes a run of its own.
"""

import fcntl
import os
import stat
import struct
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct

UNNAMED = "unnamed-"
"""With a random end, it stands for the run of a disk that was copied before it was stamped."""
UNSTARTED = "an unstarted copy"
"""What such a folder greets with, so that no run obeys it."""
_LOCAL = {"ext2", "ext3", "ext4", "xfs", "btrfs", "zfs", "f2fs"}
_LARGEST_MANIFEST = 64 << 20
_FS_IOC_GETVERSION = 0x80087601


class Identity(Struct, frozen=True):
    run: str = ""
    """Random. Machines that share no folder have none until their coordinator gives them one."""
    copy_of: tuple[str, ...] = ()
    """The runs that this one branched from."""

    @property
    def lineage(self) -> tuple[str, ...]:
        """The run, or for a copy that has yet to be given one, those that it is known to be of."""
        named = (parent for parent in self.copy_of if not parent.startswith(UNNAMED))
        return (self.run,) if self.run else tuple(named)

    def is_related_to(self, other: "Identity") -> bool:
        """Whether the two are one run, or began as copies of one."""
        return bool({self.run, *self.copy_of} & {other.run, *other.copy_of} - {""})


class Home(Struct, frozen=True):
    """Where a folder was when it last started brokers."""

    path: bytes
    device: int
    inode: int
    nonce: str = msgspec.field(name="mark")
    """Random. A copy has its original's until it is started."""
    inode_generation: int = 0
    """Tells apart two folders that had the same inode in turn. 0 if it is not known."""


class _Located(Struct):
    home: Home


def new_id() -> str:
    return os.urandom(16).hex()


def home_at(path: Path, nonce: str) -> Home:
    found = path.stat()
    place = os.fsencode(path.resolve())
    return Home(place, found.st_dev, found.st_ino, nonce, _inode_generation(path))


def _inode_generation(path: Path) -> int:
    """As `lsattr -v` shows it. Network file systems give none."""
    with suppress(OSError):
        folder = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
        try:
            return int(struct.unpack("I4x", fcntl.ioctl(folder, _FS_IOC_GETVERSION, bytes(8)))[0])
        finally:
            os.close(folder)
    return 0


def _has_other_generation(path: Path, home: Home) -> bool:
    """If so, it is another folder even if it has that inode."""
    generations = {home.inode_generation, _inode_generation(path)} - {0}
    return len(generations) == 2 and bool(_count_on(_LOCAL, path))


def was_rewritten(path: Path, home: Home) -> bool:
    """Whether it has another name and inode on the same file system, which no rename gives."""
    now = home_at(path, home.nonce)
    is_renamed = now.device == home.device and now.path != home.path
    return is_renamed and (now.inode != home.inode or _has_other_generation(path, home))


def has_crossed(path: Path, home: Home) -> bool:
    """Whether it was written anew on another file system, by `mv` or by `cp`: nothing tells."""
    now = home_at(path, home.nonce)
    return now.device != home.device and now.path != home.path and now.inode != home.inode


def is_at_home(path: Path, home: Home) -> bool:
    """Whether its next start will leave it its identity and its crossing."""
    is_new = was_rewritten(path, home) or has_crossed(path, home)
    return not (is_new or original_of(path, home, search=True))


def original_of(path: Path, home: Home, search: bool = False) -> Path | None:
    """The folder that this one is a copy of. With `search`, also if that has been renamed, or
    put away in a folder beside it.

    A `home` with no inode asks for any other folder that may start with its nonce. A backup that
    has been restored in its own place is one.
    """
    is_in_place = os.fsencode(path.resolve()) == home.path
    if is_in_place and path.stat().st_ino == home.inode:
        return None
    places = [Path(os.fsdecode(home.path))]
    for parent in {places[0].parent, path.resolve().parent} if search else ():
        with suppress(OSError):
            beside = sorted(parent.iterdir())
            places += [*beside, *(folder / places[0].name for folder in beside)]
    for place in places:
        with suppress(OSError, ValueError, RecursionError, msgspec.DecodeError):
            theirs = _home_of(place)
            if theirs.nonce != home.nonce:
                continue
            at_home = theirs.inode == place.stat().st_ino
            if not home.inode:
                at_home |= theirs.path == os.fsencode(place.resolve())
            elif is_in_place:  # Of two copies, the one in the run's own place is the run.
                at_home = at_home and not _has_other_generation(place, theirs)
            if at_home and not _same_folder(place, path):
                return place
    return None


def _home_of(place: Path) -> Home:
    """Any user may have put anything there, such as a named pipe or an endless file."""
    flags = os.O_RDONLY | os.O_NONBLOCK | os.O_NOFOLLOW
    with open(place / "run.json", "rb", opener=lambda name, _: os.open(name, flags)) as file:
        found = os.fstat(file.fileno())
        if not stat.S_ISREG(found.st_mode) or found.st_size > _LARGEST_MANIFEST:
            raise ValueError("it is no manifest")
        return msgspec.json.decode(file.read(found.st_size), type=_Located).home


def _same_folder(one: Path, other: Path) -> bool:
    """Two mounts of one network file system are different devices. Two local ones are clones."""
    first, second = one.stat(), other.stat()
    if first.st_ino != second.st_ino or first.st_dev == second.st_dev:
        return first.st_ino == second.st_ino
    if _count_on(_LOCAL, one, other) == 2:
        return False
    with suppress(OSError):
        return _shows_a_new_file(one, other)
    return first.st_ctime_ns == second.st_ctime_ns


def _count_on(kinds: set[str], *paths: Path) -> int:
    from gridlink.util.mounts import mounts_of

    return sum(mount.kind in kinds for mount in mounts_of(paths).values())


def _shows_a_new_file(one: Path, own: Path) -> bool:
    """A clone that a file server exports has its original's inodes and times, but not its changes.

    No client's cache can deny a name that it has never been asked for.
    """
    (probe := own / f".probe-{new_id()}").touch(0o600)
    try:
        return (one / probe.name).exists()
    finally:
        probe.unlink()
