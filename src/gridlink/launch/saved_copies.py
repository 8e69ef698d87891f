"""What a run's disks show when no coordinator is left to ask, in a folder that has them all."""

from gridlink.broker.disk import FolderDisk
from gridlink.broker.storage.shard_file import read_log
from gridlink.errors import ConfigError, NotSaved
from gridlink.launch.redecompose.stored_run import StoredRun
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import NEVER

_NAMED = 4


def require_two(folder: RunFolder) -> None:
    """Raise `NotSaved` unless every acknowledged put is on two disks."""
    if folder.handover_dir.exists():  # An edit, which begins only after a `down`, has them all.
        return
    disks = [FolderDisk(path) for path in sorted(folder.data_dir("").glob("*/"))]
    unclosed, scarce = [], []
    try:
        listed = [(disk, disk.files()) for disk in disks]
        for shard, placement in StoredRun(folder).view.placements.items():
            if not placement.complete or placement.lost:
                continue
            closed = placement.closed_at != NEVER
            logs = (read_log(disk, shard, files.get(shard, {})) for disk, files in listed)
            needed = placement.closed_at if closed else placement.floor
            if not (closed or placement.synced):
                unclosed.append(shard)
            elif sum(log[-1].state.stamp >= needed for log in logs if log) < 2:
                scarce.append(shard)
    except (ConfigError, OSError) as error:
        raise NotSaved(
            f"The brokers have stopped, but what they saved cannot be checked: {error}"
        ) from None
    if unclosed:
        raise NotSaved(
            "The brokers have ended, but not in good order, so the steps that the ranks on "
            f"{', '.join(unclosed[:_NAMED])} put after their last checkpoints may be lost. "
            "`gridlink up` recovers what the disks have."
        )
    if scarce:
        raise NotSaved(
            f"The brokers have stopped, but the steps of the ranks on {', '.join(scarce[:_NAMED])} "
            "are on fewer than two disks. Keep the disks: the next job makes the second copies."
        )
