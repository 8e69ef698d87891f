"""`gridlink adopt --restored`: the user's word that a folder, or a disk in it, is a backup's.

No bytes tell a restored disk from one that has only missed the last job or the last puts.
"""

from contextlib import suppress

from gridlink.broker.disk import FolderDisk
from gridlink.broker.storage.shard_file import read_log
from gridlink.cluster.store.embedded_etcd import seat
from gridlink.errors import ConfigError
from gridlink.folder import locks
from gridlink.util.durable import write_whole
from gridlink.wire import heirs
from gridlink.wire.folder import RunFolder


def mark_restored(folder: RunFolder) -> None:
    """Mark its voters' disks, and note how far its steps reach. A second call changes nothing."""
    folder.manifest()
    with locks.turn(folder):
        if running := locks.running(folder):
            raise ConfigError(
                f"Broker {running[0]} is running in {folder.path}. Stop it, restore the folder, "
                "and mark it before its first start."
            )
        generations = [1]
        for path in sorted(folder.data_dir("").glob("*/")):
            seat.mark_restored(path)
            for shard, files in (disk := FolderDisk(heirs.newest(path))).files().items():
                with suppress(OSError):  # No start takes a shard from a copy that cannot be read.
                    generations += [each.state.generation for each in read_log(disk, shard, files)]
        write_whole(folder.restored_file, str(max(generations)).encode())
