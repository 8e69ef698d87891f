"""The model times that a component may put in this job, as far as is known before it joins."""

from gridlink.client import admin
from gridlink.cluster.metadata import COMMON
from gridlink.wire.carryover import COMPONENT_FILE, ComponentCarryover, load
from gridlink.wire.folder import RunFolder


def job_span(folder: RunFolder, component: str) -> tuple[int, int]:
    """A time that none of its puts precedes, and the job's end, or 0 if it has none of its own.

    In a job that begins with a carryover, all its ranks find the same, whenever they ask.
    """
    manifest = folder.manifest()
    if folder.stopped_file.exists() or not (folder.cards() or folder.seeds(manifest)):
        return 0, 0
    patience = max(20, manifest.run.lost)
    view = admin.browse(folder, patience, COMMON)
    record, end = view.components[component], view.run.job.end if view.run.job else 0
    if (file := folder.inheritance_dir / component / COMPONENT_FILE).exists():
        carried = load(file, ComponentCarryover)
        times = [stream.next for stream in carried.streams.values()] or [0]
        times += view.run.rewinds[carried.standing.history :]
        checkpoint = carried.standing.checkpoint
    elif record.registration == "sealed":
        ranks = (r for r in admin.status(folder, patience).ranks if r.component == component)
        times = [min(rank.outputs.values(), default=0) for rank in ranks] or [0]
        checkpoint = record.checkpoint
    else:
        return 0, end
    if manifest.run.components[component].checkpoint_every:
        times.append(checkpoint)  # It makes the puts since then again.
    return min(times), end
