"""A copy of a live run may have its records and its steps from different moments."""

import logging
from contextlib import suppress
from pathlib import Path
from tempfile import mkdtemp

from msgspec.structs import replace

from gridlink.cluster.admission import (
    caught_up,
    lacks_stop,
    records_older_than,
    why_later,
    why_undone,
)
from gridlink.cluster.rewinding import choose_cut, refuse_lost, time_text
from gridlink.errors import ConfigError
from gridlink.folder import locks
from gridlink.folder.next_start import check_rewind, check_start
from gridlink.folder.ownership import require_own
from gridlink.folder.stored_run import StoredRun, was_copied
from gridlink.util.durable import sync_folder
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import NEVER, DiskState, Placement

log = logging.getLogger(__name__)


def reconcile(folder: RunFolder) -> None:
    """Only at a copy's first start. In the run itself, what is missing might yet be put back."""
    if locks.running(folder) or folder.is_half_edited():
        return
    if not was_copied(folder, folder.store_file):
        return
    require_own(folder)
    try:
        view = (stored_run := StoredRun(folder)).view
        has_later_jobs = bool(_later_jobs(stored_run))
    except ConfigError:  # The brokers then say what is wrong, here and below.
        return
    if has_later_jobs:
        raise ConfigError(
            f"In {folder.path}, {records_older_than(folder.data_dir(''))} If it is a copy that was "
            "made while one job ended or the next began, use `gridlink rewind`."
        )
    check_start(folder)
    try:
        # The file alone may be left from an earlier backup, or from a `down` given to the copy.
        if folder.stopped_file.exists() and view.run.stopping:
            return
        _catch_up(stored_run)
        cut, late = None, set[Path]()
        if behind := _recall_cuts(stored_run):
            refuse_lost(view, stored_run.lost_shards())
            try:
                cut = _go_back(stored_run, behind)
            except ConfigError:
                if not (late := _late_disks(stored_run)):
                    raise
                _set_aside(folder, late)
        if not late:
            stored_run.mend_lives()
    except ConfigError:
        return
    if late:
        return reconcile(folder)
    if cut is not None:
        check_rewind(folder, view, cut)
    with suppress(ConfigError):
        stored_run.store(cut)


def take_up_later_jobs(stored_run: StoredRun) -> bool:
    """For a rewind of a copy: puts on record the jobs that only its disks know of, if any.

    No start does this by itself, since a restored backup beside a later job's disks looks the same.
    """
    view = stored_run.view
    if not (was_copied(stored_run.folder) and (later := _later_jobs(stored_run))):
        return False
    for shard, jobs in later.items():
        old, last = view.placements[shard], max(jobs)[0]
        new = replace(old, generation=last, complete_in=last, acked=(0, 0), closed_at=NEVER)
        stored_run.mend(f"placement/{shard}", replace(new, jobs=tuple(sorted({*old.jobs, *jobs}))))
        if last > view.run.generation:
            stored_run.mend("run", replace(view.run, generation=last, stopping=False, job=None))
    _catch_up(stored_run)
    _recall_cuts(stored_run)
    stored_run.mend_lives()
    return True


def _later_jobs(stored_run: StoredRun) -> dict[str, set[tuple[int, int]]]:
    """By shard, as in `Placement.jobs`. None, unless they just went on from what is on record."""
    view, found = stored_run.view, dict[str, set[tuple[int, int]]]()
    if any(view.components[name].registration != "sealed" for name in view.spec.components):
        return {}
    for _, shard, disk in stored_run.disk_states():
        placement, heard = view.placements[shard], disk.witnessed
        is_later = why_later({shard: disk.log_index[0]}, view.placements, "")
        if not is_later or disk.generation <= placement.complete_in:
            continue
        if not (placement.complete and heard and heard.job and heard.job[0] == disk.generation):
            return {}
        (jobs := found.setdefault(shard, set())).add(heard.job)
        are_rivals = len(dict(known := {*placement.jobs, *jobs})) < len(known)
        if are_rivals or (heard.history, heard.edits) != (view.run.history, stored_run.edits):
            return {}
    return found


def give_up_later_steps(stored_run: StoredRun) -> list[str]:
    """For a rewind: gives the shards whose disks are from before a move, stop or job on record.

    No start does this by itself, since a whole run that lacks its newest disks looks the same.
    """
    lost, old = stored_run.lost_shards(), []
    copies = stored_run.disk_states() if lost else []
    for shard, newest in {shard: disk for _, shard, disk in copies}.items():
        placement = stored_run.view.placements[shard]
        if shard in lost and _leads_to_records(stored_run, placement, newest):
            held = newest.log_index[0]
            # No mark of a synced shard must count any more. Any other has digests of that epoch.
            epoch = NEVER[0] if placement.synced else min(held, placement.complete_epoch)
            earlier = replace(placement, floor=(held, 0), complete_epoch=epoch)
            earlier = replace(earlier, acked=(0, 0), closed_at=NEVER)
            stored_run.mend(f"placement/{shard}", earlier)
            old.append(shard)
    if old:
        _recall_cuts(stored_run)
    return old


def _leads_to_records(stored_run: StoredRun, placement: Placement, disk: DiskState) -> bool:
    """Whether it is of the shard's last job, or of one whose checkpoints the last went on from."""
    if disk.generation == placement.complete_in:
        return True
    heard, reached = disk.witnessed, max(disk.checkpoints.values(), default=0)
    # An edit empties `jobs`, so that alone will do for an earlier release's disk.
    if not (heard and heard.job in placement.jobs and heard.edits in (None, stored_run.edits)):
        return False
    return all(cut >= reached for cut in stored_run.view.run.rewinds[heard.history :])


def _catch_up(stored_run: StoredRun) -> None:
    """Put on record the moves and the stop that only the disks of the same job know of."""
    view = stored_run.view
    for _, shard, disk in stored_run.disk_states():
        if why_undone(view, {shard: disk}, ""):
            continue
        if placement := caught_up(view.placements[shard], disk):
            stored_run.mend(f"placement/{shard}", placement)
        if lacks_stop(view, {shard: disk}):
            stored_run.mend("run", replace(view.run, stopping=True, job=None))


def _late_disks(stored_run: StoredRun) -> set[Path]:
    """Those that heard of a checkpoint which some shard lacks, if the rest have all the shards."""
    view, copies, late = stored_run.view, stored_run.disk_states(), set[Path]()
    shards = {shard for _, shard, _ in copies}
    while True:
        rest = [copy for copy in copies if copy[0] not in late]
        newest = {s: disk for _, s, disk in rest if disk.log_index >= view.placements[s].floor}
        if newest.keys() != shards:
            return set()
        ahead = {
            path
            for path, _, disk in rest
            if (heard := disk.witnessed) and heard.history == view.run.history
            for name, (time, _) in heard.checkpoints.items()
            if any(other.checkpoints.get(name, time) < time for other in newest.values())
        }
        if not ahead:
            return late
        late |= ahead


def _set_aside(folder: RunFolder, disks: set[Path]) -> None:
    place = Path(mkdtemp(prefix="copied-late-", dir=folder.path))
    for disk in sorted(disks):
        disk.rename(place / disk.name)
        log.warning("%s was copied too late to fit the rest, and is now in %s.", disk, place)
    sync_folder(place)
    sync_folder(folder.data_dir(""))


def _recall_cuts(stored_run: StoredRun) -> dict[str, int]:
    """Put the cuts that a copy's steps reach in place of the later ones that have displaced them.

    Gives `behind_records`. Its disks must not have been read yet, since that mends the records.
    """
    view = stored_run.view
    recorded = {name: record.cuts for name, record in view.components.items()}
    if behind := stored_run.behind_records():
        for name, heard in stored_run.witnessed_checkpoints().items():
            record = view.components[name]
            known = sorted({*recorded[name], *record.cuts, *heard})
            cuts = tuple(time for time in known if time <= behind.get(name, time))
            stored_run.mend(f"component/{name}", replace(record, checkpoints=cuts))
    return behind


def _go_back(stored_run: StoredRun, behind: dict[str, int]) -> int | None:
    """Gives the cut to rewind to. Without one, the records forget what no disk has heard of."""
    view = stored_run.view
    with suppress(ConfigError):
        if (cut := choose_cut(view, None, stored_run.lacking_cuts())) > view.spec.begin:
            log.warning("This copy lacks its last steps, and goes on from %s.", time_text(cut))
            return cut
    heard = stored_run.witnessed_checkpoints()
    if any(time > reached for name, reached in behind.items() for time in heard[name]):
        raise ConfigError("A broker may have released the steps before a checkpoint that is lost.")
    for name in behind:
        record = view.components[name]
        time = max(view.spec.begin, record.inherited, *record.cuts)
        through = record.put_through and min(record.put_through, time)
        stored_run.mend(f"component/{name}", replace(record, checkpoint=time, put_through=through))
        log.warning(
            "This copy lacks its last steps, and %s goes on from %s.", name, time_text(time)
        )
    return None
