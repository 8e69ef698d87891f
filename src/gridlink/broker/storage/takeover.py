"""Takes a disk over from a broker that may still be running, and writing to it.

The heir never writes where its predecessor can. It links the predecessor's files into a folder of
its own. That is safe because those files are only appended to, and each process begins new ones.

The takeover also stops the predecessor from acknowledging any more. After it has made a file, a
broker looks for a later heir. After an append, it checks that the file is still writable, and has
its old name. So the heir first makes its draft. Before it reads a file, it makes that read-only and
removes its old name. The mode is for NFS, whose clients cache a name for a minute, but fetch a
file's status after a write. The name is for file systems that keep no modes.
"""

import errno
import os
import shutil
from contextlib import suppress
from pathlib import Path

from gridlink.broker.storage import ack_mark, kept_records
from gridlink.errors import ConfigError
from gridlink.util.durable import sync_file, sync_folder, write_whole
from gridlink.util.full_disk import FULL
from gridlink.util.own_files import PRIVATE
from gridlink.wire import heirs

_APPENDED = ".shard", ".horizons", ".puts", ".digests"
_ABANDONED = ".abandoned"
_NO_MODES = errno.EPERM, errno.EOPNOTSUPP, errno.ENOSYS
"""What a file system that keeps no modes may answer."""


def take_over(disk: Path, after: int = 0) -> int:
    """Move the steps of `data/NAME` to a new heir's folder, and give that folder's number.

    The number is above `after`. A crash at any point leaves the steps whole in the newest folder.
    Raises `ConfigError` if the disk is full, or a later heir takes it meanwhile.
    """
    number = max(after, heirs.claimed_number(disk)) + 1
    try:
        if _fill(disk, number):
            return number
    except FileExistsError:
        pass  # Another heir has drawn the same number.
    except FileNotFoundError:
        if heirs.claimed_number(disk) <= number:
            raise
    except OSError as error:
        if error.errno not in FULL:
            raise
        raise ConfigError(
            f"{disk} cannot be taken over from its last broker: {error.strerror}. Its steps are "
            "safe. Make room there without removing any of the run's files, and start again."
        ) from None
    raise ConfigError(f"Another broker is taking {disk} over.")


def clear_before(disk: Path, number: int) -> None:
    """Remove what the predecessors of this heir have left. None of them makes its folder again."""
    for earlier, path in heirs.folders(disk):
        if earlier < number:
            shutil.rmtree(path, ignore_errors=True)  # NFS keeps a name for a file that is open.
    for file in disk.iterdir() if number else ():
        if file.suffix in (*_APPENDED, ack_mark.SUFFIX) or file.name == kept_records.FILE:
            file.unlink(missing_ok=True)


def _fill(disk: Path, number: int) -> bool:
    """Make the heir's folder. False if another heir has finished one that is as new."""
    own = heirs.folder_of(disk, number)
    (draft := own.with_suffix(heirs.DRAFT)).mkdir(PRIVATE)
    for earlier, path in heirs.folders(disk):
        if earlier < number and path.suffix == heirs.DRAFT:
            with suppress(FileNotFoundError):  # Once it is renamed, its heir cannot finish it.
                shutil.rmtree(path.rename(path.with_suffix(_ABANDONED)), ignore_errors=True)
    if (last := heirs.newest_number(disk)) >= number:
        draft.rmdir()
        return False
    source = heirs.folder_of(disk, last)
    is_original = any(map(_was_written_in_place, source.glob("*.shard")))
    _copy_replaced_files(source, draft)  # First, since a mark must not be ahead of its log.
    names = _link_appended_files(source, draft)
    sync_folder(draft)
    draft.rename(own)
    sync_folder(disk)
    for name in names:
        with suppress(FileNotFoundError):  # A copy gives way to the file, which may have grown.
            os.replace(source / name, own / name)
    sync_folder(own)
    clear_before(disk, number)
    for name in names if is_original else ():  # A change of its links makes a file look copied.
        os.utime(own / name)
    return True


def _was_written_in_place(file: Path) -> bool:
    with suppress(FileNotFoundError):
        return (status := file.stat()).st_ctime_ns <= status.st_mtime_ns
    return False


def _copy_replaced_files(source: Path, draft: Path) -> None:
    """Copy the files that a broker overwrites or replaces."""
    for shard, mark in ack_mark.read_marks(source).items():
        write_whole(draft / f"{shard}{ack_mark.SUFFIX}", ack_mark.encode(mark))
    if (records := source / kept_records.FILE).exists():
        write_whole(draft / records.name, records.read_bytes())


def _link_appended_files(source: Path, draft: Path) -> set[str]:
    """Give the draft the files that the source had at one moment, and return their names.

    A predecessor that has yet to see the draft may replace its log meanwhile.
    """
    held = set[str]()
    while (names := {n for n in os.listdir(source) if n.endswith(_APPENDED)}) != held:
        for name in held - names:
            (draft / name).unlink()
        held = {name for name in names if name in held or _link(source / name, draft / name)}
    return held


def _make_read_only(file: Path) -> None:
    try:
        file.chmod(0o400)
    except OSError as error:
        if error.errno not in _NO_MODES:
            raise


def _link(file: Path, name: Path) -> bool:
    """Make the file read-only, and link or else copy it to `name`. False if it has been removed."""
    try:
        _make_read_only(file)
        try:
            os.link(file, name)
        except OSError:  # Some file systems have no links, or none between folders.
            shutil.copy(file, name)
            sync_file(name)
    except FileNotFoundError:
        if file.name in os.listdir(file.parent):
            raise
        name.unlink(missing_ok=True)
        return False
    return True
