"""Carries a stopped run over to other ranks or cells, or to an edited run file.

The carryovers, a fresh store and the new manifest are first made in a draft, and renaming that
commits the change. What follows can be repeated, and the next start repeats it if need be. A branch
is such a draft too, which becomes a folder of its own.
"""

import logging
import shutil
from collections.abc import Collection
from contextlib import closing
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
from msgspec.structs import replace

from gridlink.cluster.rank_registry import Ranks
from gridlink.cluster.store.sqlite_store import SqliteStore
from gridlink.cluster.write_batcher import LEADER
from gridlink.config.coupling import couplings
from gridlink.config.edits import edited, other_edits, refuse_at_sight
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.launch import locks, map_digests
from gridlink.launch.ownership import require_own
from gridlink.util.durable import sync_folder
from gridlink.wire.folder import RunFolder
from gridlink.wire.records import NEVER, ComponentRecord, Placement, RunRecord

if TYPE_CHECKING:
    from gridlink.launch.redecompose.stored_run import StoredRun

log = logging.getLogger(__name__)


def carry_over(run: RunSpec, folder: RunFolder, new_cells: bool) -> None:
    """Do it if `run` needs it, or on `new_cells`. The caller has the folder's turn."""
    require_own(folder)
    complete(folder)
    has_store = folder.store_file.exists() and folder.store_file.stat().st_size
    if not (has_store and folder.manifest_file.exists()):
        return
    drop_taken(folder)
    manifest = folder.manifest()
    maps = map_digests.rewritten(run, folder)
    if not (new_cells or maps or other_edits(manifest.run, run)):
        return
    from gridlink.launch.redecompose.stored_run import StoredRun

    draft = RunFolder(folder.handover_dir.with_suffix(".draft"))
    reshaped = not (maps or other_edits(manifest.run, _with_ranks(run, manifest.run)))
    try:
        refuse_at_sight(manifest.run, run)
        if locks.running(folder):
            raise ConfigError("its brokers are running. Stop them with `gridlink down` first.")
        _remove(draft.path)
        stored_run = StoredRun(folder)
        history = stored_run.view.run.history
        updated = prepare(run, stored_run, draft, new_cells, maps)
        draft.write_manifest(replace(manifest, run=updated))
        draft.path.rename(folder.handover_dir)
    except (ConfigError, OSError) as error:
        if reshaped:
            text = f"The run in {folder.path} cannot change its ranks or cells"
        else:
            text = f"{folder.path} holds a different run, which cannot take these edits"
        raise ConfigError(f"{text}: {error}") from None
    finally:
        _remove(draft.path)
    complete(folder)
    map_digests.record(run, folder)
    for cut in stored_run.view.run.rewinds[history:]:
        log.warning(
            "Rewound to t=%d, since a model that does not restart exactly was past it.", cut
        )
    log.info("The run goes on with %s.", "a new decomposition" if reshaped else "its edits")


def drop_taken(folder: RunFolder) -> None:
    """After `down`, remove the carryovers whose new ranks are all on disk, with sound cells."""
    if not folder.inheritance_dir.exists() or folder.handover_dir.exists() or locks.running(folder):
        return
    from gridlink.launch.redecompose.stored_run import StoredRun

    view, spent = StoredRun(folder).view, folder.inheritance_dir / ".spent"
    for name, record in view.components.items():
        saved = all(view.placements[shard].closed_at != NEVER for shard in record.shards)
        if record.registration == "sealed" and saved and (folder.inheritance_dir / name).exists():
            _remove(spent)
            (folder.inheritance_dir / name).rename(spent)  # No rank must find half of it.
            sync_folder(folder.inheritance_dir)
    _remove(spent)
    if not any(folder.inheritance_dir.iterdir()):
        folder.inheritance_dir.rmdir()


def prepare(
    run: RunSpec,
    stored_run: "StoredRun",
    draft: RunFolder,
    new_cells: bool,
    maps: Collection[str] = (),
) -> RunSpec:
    """Gives the run to store, which says when its edits take effect. `maps` are rewritten.

    Generations, epochs and lives go on counting, so that old ranks are still turned away.
    """
    from gridlink.launch.redecompose.carryover import bequeath
    from gridlink.launch.redecompose.positions import reading
    from gridlink.launch.redecompose.progress import open_for, progress

    open_for(run, stored_run)
    view, lacking, rewinds = stored_run.view, stored_run.lacking_cuts(), stored_run.view.run.rewinds
    reached = progress(stored_run, run)
    map_digests.refuse_if_repeated(maps, reached.past_restart)
    run = edited(view.spec, run, reached)
    generation = view.run.generation + 1
    record = RunRecord(generation=generation, fence=generation, rewinds=rewinds)
    records: dict[str, object] = {"run": record}
    for shard, old in view.placements.items():
        records[f"placement/{shard}"] = Placement(
            shard=shard, generation=generation, epoch=old.epoch
        )
    draft.inheritance_dir.mkdir(parents=True, mode=0o700)
    staying = couplings(run.components)
    view.couplings = {key: each for key, each in view.couplings.items() if key in staying}
    known = run.components.keys() & view.spec.components.keys()
    same = {n for n in known if run.components[n].ranks == view.specs[n].ranks and not new_cells}
    readings = {
        key: reading(stored_run, each, each.consumer in same, in_place=same == known)
        for key, each in view.couplings.items()
    }
    for name, spec in run.components.items():
        if name in known:
            places = stored_run.folder.inheritance_dir / name, draft.inheritance_dir / name
            bequeath(stored_run, name, readings, *places)
        inputs = (each for each in view.couplings.values() if each.consumer == name)
        whole_from = {each.name: readings[each.key].whole_from for each in inputs}
        records[f"component/{name}"] = _record(stored_run, run, name, lacking, whole_from)
        lives = [stored_run.last_life + 2] * spec.ranks
        records[f"ranks/{name}"] = Ranks([""] * spec.ranks, lives, history=len(rewinds))
    sync_folder(draft.inheritance_dir)
    with closing(SqliteStore(draft.store_file)) as store:
        store.swap(LEADER, None, {key: msgspec.msgpack.encode(r) for key, r in records.items()})
    return run


def _record(
    stored_run: "StoredRun", run: RunSpec, name: str, lacking: set[int], whole_from: dict[str, int]
) -> ComponentRecord:
    """A consumer that begins to take checkpoints does not cost the run its cuts."""
    from gridlink.launch.redecompose.progress import restart_time

    view, spec, was = (
        stored_run.view,
        run.components[name],
        stored_run.view.spec.components.get(name),
    )
    old = view.components[name] if was else ComponentRecord(checkpoint=run.begin)
    time, cuts = old.checkpoint, old.cuts
    if spec.checkpoint_every and not (was and was.checkpoint_every):
        time = restart_time(stored_run, run, name)
        cuts = (time,) if spec.outputs and not old.timeless else tuple(view.cuts())
    return ComponentRecord(
        checkpoint=time,
        inherited=time,
        checkpoints=tuple(cut for cut in cuts if cut not in lacking),
        whole_from=whole_from,
        detached=old.detached,
        timeless=old.timeless,
        history=view.run.history,
    )


def complete(folder: RunFolder) -> None:
    new = RunFolder(folder.handover_dir)
    if not new.path.exists():
        return
    sync_folder(folder.path)
    if new.inheritance_dir.exists():
        for data in folder.data_dir("").glob("*/"):
            for file in data.glob("*.shard"):
                file.unlink()
            sync_folder(data)
        _remove(folder.inheritance_dir)
        for log_file in folder.path.glob(f"{folder.store_file.name}-*"):
            log_file.unlink()
        sync_folder(folder.path)
    stores = sorted(new.path.glob(f"{new.store_file.name}*"))
    for path in (new.inheritance_dir, *stores, new.manifest_file):
        if path.exists():
            path.replace(folder.path / path.name)
            sync_folder(folder.path)
    _remove(new.path)
    sync_folder(folder.path)


def _with_ranks(run: RunSpec, other: RunSpec) -> RunSpec:
    components = {
        name: replace(spec, ranks=other.components.get(name, spec).ranks)
        for name, spec in run.components.items()
    }
    return replace(run, components=components)


def _remove(path: Path) -> None:
    if path.exists():
        shutil.rmtree(path)
