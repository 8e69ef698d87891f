"""Which run the coordinator's records are of, and whether a broker's disk belongs to it."""

from collections.abc import Mapping

from msgspec.structs import replace

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.identity import Identity
from gridlink.wire.records import ComponentRecord, DiskState, Mark, Placement, RunRecord, Witnessed
from gridlink.wire.status import SEEDS

PATIENCE = 10.0
"""Seconds that a coordinator waits for the seeds which could settle the identity."""
_JOBS = 8


def run_identity(
    recorded: Identity, own: BrokerInfo, newcomer: BrokerInfo, first: bool
) -> Identity:
    """What the records should say, as `newcomer` enlists, perhaps as the `first` broker ever."""
    mine = own.identity
    if (mine.run and recorded.run in mine.copy_of) or (first and not recorded.run):
        return Identity(mine.run or f"{own.life:016x}", mine.copy_of)
    return recorded if recorded.run else newcomer.identity  # The records of an earlier release.


def identity_by_seeds(
    recorded: Identity, own: BrokerInfo, seeds: Mapping[str, BrokerInfo], last_call: bool
) -> Identity | None:
    """Whether the records were copied, where machines share no folder. None while it is open.

    The records lie on the seeds' disks, so most of those decide. The coordinator's alone would not
    do: it may be empty, or the only one that is a copy.
    """
    if not recorded.run or own.identity.run:
        return recorded
    disks = [card.identity for card in seeds.values() if not why_foreign(card, recorded)]
    copies = [disk for disk in disks if {*disk.copy_of} - {*recorded.copy_of}]
    if len(copies) < SEEDS - 1:
        originals = sum(bool(disk.run or disk.copy_of) for disk in disks) - len(copies)
        undecided = not originals or (originals < SEEDS - 1 and own.identity.copy_of)
        if undecided and len(seeds) < SEEDS and not last_call:
            return None
        if originals:
            return recorded
    parents = {recorded.run, *recorded.copy_of}.union(*(disk.copy_of for disk in copies))
    return Identity(f"{own.life:016x}", tuple(sorted(parents))) if copies else recorded


def keeps_seal(seeds: Mapping[str, BrokerInfo], recorded: Mapping[str, BrokerInfo]) -> bool:
    """Whether any of these seeds has come with the folder that the records know it by."""
    return any(name in recorded and recorded[name].seal == seeds[name].seal for name in seeds)


def why_rewind(run: RunRecord, new: Placement, disks: list[tuple[BrokerInfo, DiskState]]) -> str:
    """Why the run must go back to a cut: the shard has only a restored disk, with no clean end.

    That disk may lack puts that were saved, and nothing else is left to tell. `disks` have its log.
    """
    for card, disk in disks:
        is_source = new.source == card.holder and new.start in ("disk", "rollback")
        if not (is_source and card.restored_in and disk.generation <= card.restored_in):
            continue
        is_lone = sum(other.log_index[0] >= disk.log_index[0] for _, other in disks) == 1
        is_rewound = run.history > (disk.witnessed.history if disk.witnessed else 0)
        if is_lone and disk.log_index < new.closed_at and not is_rewound:
            return (
                f"the steps of the ranks on {new.shard} are only in {card.data_dir}, which was "
                "restored from the middle of a job, and so may lack the last puts. Go back to a "
                "cut with `gridlink rewind`."
            )
    return ""


def caught_up(old: Placement, disk: DiskState) -> Placement | None:
    """The shard's next epoch, if the disk shows that the records have missed a move, as after
    `recover`. Records that have missed a later job or a rewind cannot be mended.

    The memory of the holders on record may be out of date, so their lives count as over.
    """
    held = disk.log_index[0]
    if held <= _last_held(old) or not old.complete or disk.generation != old.complete_in:
        return None
    past = tuple(replace(holder, life=0) for holder in old.complete)
    idle = replace(old, far=None, near=None, source=None, active=False, awaits=(), lost="")
    epoch = max(old.epoch, held) + 1
    return replace(idle, epoch=epoch, unheld=epoch - held, complete=past, floor=(held, 0))


def marked(old: Placement, mark: Mark) -> Placement | None:
    """The same epoch, if the mark is news of how far the last active one got."""
    index = mark.epoch, mark.number
    latest = (mark.generation, mark.epoch) == (old.complete_in, old.complete_epoch)
    undone = dict(old.jobs).get(mark.generation, mark.job) != mark.job
    return replace(old, acked=index) if latest and not undone and index > old.acked else None


def remembered(old: Placement, heard: Placement) -> Placement | None:
    """The shard's next epoch, if a broker that kept running knows of a later active one."""
    if heard.generation != old.generation or _last_active(heard) <= _last_active(old):
        return None
    idle = replace(heard, far=None, near=None, source=None, active=False, awaits=(), lost="")
    epoch = max(old.epoch, heard.epoch) + 1
    return replace(idle, epoch=epoch, unheld=epoch - _last_held(heard))


def _last_active(placement: Placement) -> int:
    return placement.complete_epoch if placement.complete else 0


def _last_held(placement: Placement) -> int:
    return placement.epoch - placement.unheld


def why_later(epochs: Mapping[str, int], placements: Mapping[str, Placement], disk: object) -> str:
    """Why a disk with these epochs of its shards must be refused: the records are an old copy."""
    for shard, epoch in epochs.items():
        if epoch > (_last_held(placements[shard]) if shard in placements else 0):
            return records_older_than(disk)
    return ""


def records_older_than(disk: object) -> str:
    return (
        f"the coordinator's records are older than the steps in {disk}, as when a backup is copied "
        "over a run that has gone on. Put the latest records back, or restore the whole backup "
        "into empty folders."
    )


def witness(view: ClusterMetadata, shard: str) -> Witnessed:
    """For a broker to store with the shard."""
    records = [(name, view.components[name]) for name in view.spec.components]
    ahead = {name: r.put_through for name, r in records if r.put_through is not None}
    taken = {name: (r.checkpoint, r.cuts) for name, r in records if r.checkpoint > r.inherited}
    run, jobs = view.run, view.placements[shard].jobs if shard in view.placements else ()
    job, edits = jobs[-1] if jobs else None, view.spec.edits or 0
    return Witnessed(run.generation, run.history, run.stopping, taken, job, ahead, edits)


def with_job(placement: Placement, life: int) -> Placement:
    """The life of the coordinator that first gives it holders in a generation marks that job."""
    jobs = placement.jobs
    if not placement.holders or (jobs and jobs[-1][0] == placement.generation):
        return placement
    return replace(placement, jobs=(*jobs, (placement.generation, life))[-_JOBS:])


def why_undone(view: ClusterMetadata, disks: Mapping[str, DiskState], place: object) -> str:
    """Why a disk must be refused: it was written in a job that the records never had."""
    for shard, disk in disks.items():
        job = disk.witnessed and disk.witnessed.job
        jobs = view.placements[shard].jobs if shard in view.placements else ()
        if job and jobs and job[0] >= jobs[0][0] and job not in jobs:
            return (
                f"{place} has the steps of a job that was undone, as when a backup is restored. It "
                "was left as it is. Move it away: a broker that starts with no data folder is "
                "given the other copy of each step."
            )
    return ""


def lacks_stop(view: ClusterMetadata, disks: Mapping[str, DiskState]) -> bool:
    """Whether a disk was written by a `down` that the records know nothing of."""
    heard = (disk.witnessed for disk in disks.values() if disk.witnessed)
    stopped = any(each.stopping and each.generation == view.run.generation for each in heard)
    return stopped and not view.run.stopping


def why_old(view: ClusterMetadata, disks: Mapping[str, DiskState], place: object) -> str:
    """Why a folder that all the brokers share must be refused: its records are an old copy."""
    if lacks_stop(view, disks):
        return records_older_than(place)
    epochs = {shard: disk.log_index[0] for shard, disk in disks.items()}
    return why_later(epochs, view.placements, place) or why_undone(view, disks, place)


def lacked_checkpoints(
    view: ClusterMetadata, disks: Mapping[str, DiskState]
) -> dict[str, ComponentRecord]:
    """The mended records of the components whose last complete checkpoints only the disks know."""
    mended: dict[str, ComponentRecord] = {}
    for shard, disk in disks.items():
        heard, placement = disk.witnessed, view.placements.get(shard)
        if not (heard and placement and heard.history == view.run.history):
            continue
        if heard.generation in (view.run.generation, placement.complete_in):
            for name, (time, cuts) in heard.checkpoints.items():
                record = mended.get(name) or view.components.get(name)
                if record and time > record.checkpoint:
                    mended[name] = record = replace(record, checkpoint=time, checkpoints=cuts)
                if record and (through := heard.put_through.get(name, 0)) > (
                    record.put_through or 0
                ):
                    mended[name] = replace(record, put_through=through)
    return mended


def why_foreign(card: BrokerInfo, run: Identity) -> str:
    """Why the broker must be refused, if it must. An unused disk belongs to any run."""
    disk = card.identity
    if disk.run == run.run or (not disk.run and {*disk.lineage} <= {run.run, *run.copy_of}):
        return ""
    return (
        f"{card.data_dir} belongs to another run than the coordinator's records do. It was left "
        "as it is. Put this run's own data folder in its place, or move it away: a broker that "
        "starts with none is given the other copy of each step."
    )
