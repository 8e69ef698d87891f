"""Carries a stopped run over to other cells or masks, or to an edited run file.

The carryovers, a fresh store and the new manifest are first made in a draft, and renaming that
commits the change. What follows can be repeated, and the next start repeats it if need be. A branch
is such a draft too, which becomes a folder of its own.
"""

import logging
import shutil
from math import inf
from os.path import basename

from msgspec.structs import replace

from gridlink.client.old_grids import LIMITS, note_limits, noted_limits
from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.config.coupling import couplings
from gridlink.config.edits.effects import other_edits, refuse_at_sight
from gridlink.config.spec import RunSpec
from gridlink.edits import earlier_states, folders, live_copy
from gridlink.edits.draft import Edit, Joins
from gridlink.edits.first_strays import store_first_strays
from gridlink.edits.past_guests import guest_mask_readers
from gridlink.edits.upgrade.lone_seams import need_twins
from gridlink.errors import ConfigError, DataLost
from gridlink.folder import locks, map_digests
from gridlink.folder.last_edit import mend_manifest
from gridlink.folder.next_start import check_start
from gridlink.folder.ownership import require_own
from gridlink.folder.stored_run import StoredRun
from gridlink.plan.second_order_maps import refuse_maps_for_gradients
from gridlink.util.durable import sync_folder
from gridlink.util.provenance import EarlierAttributes, provenance_of
from gridlink.wire import widening
from gridlink.wire.folder import WITH_CHANGEOVERS, RunFolder

log = logging.getLogger(__name__)


def carry_over(run: RunSpec, folder: RunFolder, new_cells: bool, new_masks: bool = False) -> None:
    """Do it if `run` needs it, or for new cells or masks. The caller has the folder's turn.

    It is also done if a stand-in has asked. The job may no longer need that, and so starts without.
    """
    if has_store(folder):
        live_copy.reconcile(folder)
    require_own(folder)
    check_start(folder)
    complete(folder)
    request = widening.request(folder.path)
    joins = Joins(new_cells, new_masks, request.exists() and not locks.running(folder))
    if has_store(folder):
        mend_manifest(folder)
        earlier_states.keep_private(folder)
        drop_taken(folder)
        refuse_earlier_carryovers(run, folder)
        store_first_strays(run, folder)
        _note_earlier_attributes(run, folder)
        stored, maps = folder.manifest().run, map_digests.rewritten(run, folder)
        is_asked = new_cells or new_masks or maps or other_edits(stored, run)
        mends_seams = not locks.running(folder) and need_twins(folder)
        try:
            if is_asked or joins.wider_stand_ins or mends_seams:
                _make_edit(run, folder, joins)
        except (ConfigError, OSError, StoreUnavailable) as error:
            if not is_asked and joins.wider_stand_ins:
                log.warning("A stand-in's mask cannot widen yet: %s", error)
            elif not is_asked:
                log.warning("A mean cannot be given a new mask's cells yet: %s", error)
            elif not isinstance(error, ConfigError):
                raise ConfigError(f"An edit cannot be written to {folder.path}: {error}") from None
            elif maps or other_edits(stored, _with_ranks(run, stored)):
                text = f"{folder.path} holds a different run, which cannot take these edits"
                raise ConfigError(f"{text}: {error}") from None
            else:
                text = f"The run in {folder.path} cannot change its ranks or cells"
                raise ConfigError(f"{text}{', or masks' * new_masks}: {error}") from None
    if joins.wider_stand_ins:
        request.unlink()


def _note_earlier_attributes(run: RunSpec, folder: RunFolder) -> None:
    """Record the stored `run.attributes`, if others are about to replace them."""
    stored = folder.manifest().run.attributes
    if stored != run.attributes and not locks.running(folder):
        view, past = StoredRun(folder).view, provenance_of(folder.path)
        earlier = EarlierAttributes(stored or {}, view.last_cut(), len(view.run.rewinds))
        replace(past, earlier=(*past.earlier, earlier)).write(folder.path)


def _make_edit(run: RunSpec, folder: RunFolder, joins: Joins) -> None:
    if locks.running(folder):
        refuse_at_sight(folder.manifest().run, run, joins.masks)
        raise ConfigError("its brokers are running. Stop them with `gridlink down` first.")
    source = earlier_states.to_edit(StoredRun(folder))
    hand_over(folder, source, edit := edit_of(run, folder, source, joins))
    map_digests.record(run, folder)
    for gap in edit.gaps:
        log.warning("%s", gap)
    log.info("The run goes on with its edits.")


def edit_of(run: RunSpec, folder: RunFolder, source: StoredRun, joins: Joins) -> Edit:
    """If it replaces an edit that let masks change, so does this one."""
    remasked = (folder.manifest().run.remasked or 0) > (source.view.spec.edits or 0)
    joins = joins._replace(masks=joins.masks or remasked)
    refuse_at_sight(source.view.spec, run, joins.masks)
    earlier_states.require_room(folder, source.edits)
    rewritten = map_digests.rewritten(run, source.folder)
    kept = {(key, basename(each.input.weights)) for key, each in source.view.couplings.items()}
    refuse_maps_for_gradients(
        each
        for key, each in couplings(run.components).items()
        if key in rewritten or (key, basename(each.input.weights)) not in kept
    )
    return Edit(run, source, joins, rewritten)


def hand_over(folder: RunFolder, source: StoredRun, edit: Edit) -> None:
    """`source` is the folder's present state, or an earlier one."""
    draft = RunFolder(folders.draft_of(folder))
    folders.remove(draft.path)
    limits = source.first_own_puts() | noted_limits(folder)
    try:
        manifest = replace(folder.manifest(), mask_readers=guest_mask_readers(folder))
        draft.write_manifest(replace(manifest, run=edit.write(draft)))
        note_limits(draft, limits)
        if source.folder is folder:
            earlier_states.copy_records(source)
        draft.path.rename(folder.handover_dir)
    finally:
        shutil.rmtree(draft.path, ignore_errors=True)
    complete(folder)


def has_store(folder: RunFolder) -> bool:
    """Whether it holds a run with all its records, as no one machine's folder does."""
    store = folder.store_file
    return store.exists() and store.stat().st_size > 0 and folder.manifest_file.exists()


def refuse_earlier_carryovers(run: RunSpec, folder: RunFolder) -> None:
    """Raises `ConfigError` if an earlier release has left saved steps that no plan can serve."""
    if folder.inheritance_dir.exists() or folder.manifest().unnoted:
        from gridlink.edits.upgrade.earlier_carryovers import refuse_lacking_cells

        refuse_lacking_cells(run, folder)
    if folder.manifest().unnoted or folder.manifest().format < WITH_CHANGEOVERS:
        from gridlink.edits.upgrade.half_planned import refuse_half_planned

        refuse_half_planned(run, folder)


def drop_taken(folder: RunFolder) -> None:
    """After `down`, remove the earlier states that are of no more use.

    So are the carryovers whose new ranks are all on disk, with sound cells.
    """
    has_any = folder.inheritance_dir.exists() or any(folder.path.glob(f"{earlier_states.PREFIX}*"))
    is_busy = folder.is_half_edited() or locks.running(folder)
    if not has_any or is_busy:
        return
    stored_run = StoredRun(folder)
    view, spent = stored_run.view, folder.inheritance_dir / ".spent"
    if folder.inheritance_dir.exists():
        try:
            stored_run.open_states()
            if not earlier_states.has_moved(stored_run):
                return
        except (ConfigError, DataLost):  # What the edit left may then be all that there is.
            return
        for name, record in view.components.items():
            place = folder.inheritance_dir / name
            # A power cut can undo a join, and leave the record of it.
            if record.registration == "sealed" and place.exists() and stored_run.has_joined(name):
                folders.remove(spent, folder.path)
                place.rename(spent)  # No rank must find half of it.
                sync_folder(folder.inheritance_dir)
        folders.remove(spent, folder.path)
        if not any(folder.inheritance_dir.iterdir()):
            folder.inheritance_dir.rmdir()
    states = (each for each in view.spec.earlier or () if {*each.cuts} & {*view.cuts()})
    earlier_states.prune(folder, view.spec, states)


def complete(folder: RunFolder) -> None:
    new = RunFolder(folder.handover_dir)
    if not folder.is_half_edited():
        return
    folders.require_made(new.path)
    if (new.manifest().run.edits or inf) <= (folder.manifest().run.edits or 0):
        return folders.remove(new.path)  # It was completed, and has stayed in a refreshed backup.
    sync_folder(folder.path)
    if new.inheritance_dir.exists():
        earlier_states.move_steps(folder, new.manifest().run)
        for ending in "-wal", "-shm", "-journal":
            (folder.path / (folder.store_file.name + ending)).unlink(missing_ok=True)
        sync_folder(folder.path)
    stores = sorted(new.path.glob(f"{new.store_file.name}*"))
    for path in (new.inheritance_dir, *stores, new.path / LIMITS, new.manifest_file):
        if path.exists():
            path.replace(folder.path / path.name)
            sync_folder(folder.path)
    folders.remove(new.path)
    sync_folder(folder.path)
    earlier_states.prune(folder, run := folder.manifest().run, run.earlier or ())


def _with_ranks(run: RunSpec, other: RunSpec) -> RunSpec:
    components = {
        name: replace(spec, ranks=other.components.get(name, spec).ranks)
        for name, spec in run.components.items()
    }
    return replace(run, components=components)
