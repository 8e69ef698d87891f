"""Carries a stopped run over to other ranks or cells, or to an edited run file.

The carryovers, a fresh store and the new manifest are first made in a draft, and renaming that
commits the change. What follows can be repeated, and the next start repeats it if need be. A branch
is such a draft too, which becomes a folder of its own.
"""

import logging
import shutil
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from gridlink.config.edits import other_edits, refuse_at_sight
from gridlink.config.late_declarations import with_gains
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.launch import locks, map_digests
from gridlink.launch.edits.last_edit import mend_manifest
from gridlink.launch.ownership import require_own
from gridlink.util.durable import sync_folder
from gridlink.wire import widening
from gridlink.wire.folder import FORMAT, RunFolder
from gridlink.wire.records import NEVER

log = logging.getLogger(__name__)


def carry_over(run: RunSpec, folder: RunFolder, new_cells: bool) -> None:
    """Do it if `run` needs it, or on `new_cells`. The caller has the folder's turn.

    It is also done if a stand-in has asked. The job may no longer need that, and so starts without.
    """
    is_done, request = _carry_over(run, folder, new_cells), widening.request(folder.path)
    if request.exists() and not locks.running(folder):
        if not is_done:
            try:
                _carry_over(run, folder, new_cells=False, new_masks=True)
            except ConfigError as error:
                log.warning("A stand-in's mask cannot widen yet. %s", error)
        request.unlink()


def _carry_over(run: RunSpec, folder: RunFolder, new_cells: bool, new_masks: bool = False) -> bool:
    require_own(folder)
    complete(folder)
    if not has_store(folder):
        return False
    mend_manifest(folder)
    drop_taken(folder)
    manifest = folder.manifest()
    refuse_earlier_carryovers(run, folder)
    maps = map_digests.rewritten(run, folder)
    asked = new_cells or new_masks or maps or other_edits(manifest.run, run)
    if not (asked or gains_are_an_edit(manifest.run, run, folder)):
        return False
    from gridlink.launch.edits.draft import prepare
    from gridlink.launch.edits.stored_run import StoredRun

    draft = RunFolder(folder.handover_dir.with_suffix(".draft"))
    reshaped = asked and not (maps or other_edits(manifest.run, _with_ranks(run, manifest.run)))
    try:
        refuse_at_sight(manifest.run, run)
        if locks.running(folder):
            raise ConfigError("its brokers are running. Stop them with `gridlink down` first.")
        _remove(draft.path)
        stored_run = StoredRun(folder)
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
    log.info("The run goes on with %s.", "a new decomposition" if reshaped else "its edits")
    return True


def has_store(folder: RunFolder) -> bool:
    """Whether it holds a run with all its records, as no one machine's folder does."""
    store = folder.store_file
    return store.exists() and store.stat().st_size > 0 and folder.manifest_file.exists()


def refuse_earlier_carryovers(run: RunSpec, folder: RunFolder) -> None:
    """Raises `ConfigError` if an earlier release has left saved steps that no plan can serve."""
    if folder.inheritance_dir.exists() or folder.manifest().unnoted:
        from gridlink.launch.edits.upgrade.earlier_carryovers import refuse_lacking_cells

        refuse_lacking_cells(run, folder)
    if folder.manifest().unnoted or folder.manifest().format < FORMAT:
        from gridlink.launch.edits.upgrade.half_planned import refuse_half_planned

        refuse_half_planned(run, folder)


def gains_are_an_edit(stored: RunSpec, run: RunSpec, folder: RunFolder) -> bool:
    """They are if their new weights may need steps that were not kept."""
    if with_gains(stored, run) == stored or locks.running(folder):
        return False
    from gridlink.launch.edits.gains import gains_lack_producers

    return gains_lack_producers(stored, run, folder)


def drop_taken(folder: RunFolder) -> None:
    """After `down`, remove the carryovers whose new ranks are all on disk, with sound cells."""
    if not folder.inheritance_dir.exists() or folder.handover_dir.exists() or locks.running(folder):
        return
    from gridlink.launch.edits.stored_run import StoredRun

    stored_run, spent = StoredRun(folder), folder.inheritance_dir / ".spent"
    view = stored_run.view
    taken = [
        name
        for name, record in view.components.items()
        if record.registration == "sealed"
        and all(view.placements[shard].closed_at != NEVER for shard in record.shards)
        and (folder.inheritance_dir / name).exists()
    ]
    with suppress(ConfigError):  # The carryovers may then be all that is left.
        if taken:
            stored_run.open_states()
    for name in taken:  # A power cut can undo a join, and leave the record of it.
        if len(stored_run.members(name)) == view.specs[name].ranks:
            _remove(spent)
            (folder.inheritance_dir / name).rename(spent)  # No rank must find half of it.
            sync_folder(folder.inheritance_dir)
    _remove(spent)
    if not any(folder.inheritance_dir.iterdir()):
        folder.inheritance_dir.rmdir()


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
