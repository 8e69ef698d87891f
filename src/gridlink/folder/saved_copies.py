"""What a run's disks show when no coordinator is left to ask, in a folder that has them all."""

from gridlink.broker.disk import FolderDisk
from gridlink.broker.storage.ack_mark import read_marks
from gridlink.broker.storage.shard_file import read_log
from gridlink.cluster.admission import marked
from gridlink.cluster.stopping import loss
from gridlink.errors import ConfigError, NotSaved
from gridlink.folder.stored_run import StoredRun
from gridlink.wire import heirs
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import NEVER

_NAMED = 4


def require_two(folder: RunFolder) -> None:
    """Raise `NotSaved` unless every acknowledged put is on two disks."""
    if folder.is_half_edited():  # An edit, which begins only after a `down`, has them all.
        return
    unclosed, scarce = [], []
    try:
        paths = [heirs.newest(disk) for disk in sorted(folder.data_dir("").glob("*/"))]
        listed = [(disk, disk.files()) for disk in map(FolderDisk, paths)]
        marks, placements = list(map(read_marks, paths)), StoredRun(folder).view.placements
        for shard, placement in placements.items():
            if not placement.complete or placement.lost:
                continue
            for mark in (each[shard] for each in marks if shard in each):
                placement = marked(placement, mark) or placement
            closed = placement.closed_at != NEVER
            logs = (read_log(disk, shard, files.get(shard, {})) for disk, files in listed)
            needed = placement.closed_at if closed else max(placement.floor, placement.acked)
            if not (closed or placement.synced):
                unclosed.append(shard)
            elif (
                placement.partial
                or sum(log[-1].state.log_index >= needed for log in logs if log) < 2
            ):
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
    if failure := loss(placements.values()):
        raise failure.error()
