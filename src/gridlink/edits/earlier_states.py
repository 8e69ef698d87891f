"""Keeps the run as it stood before an edit, with its run file, for as long as it can be of use.

A second edit begins there, if the run has not moved since, and so replaces the first. A rewind to
one of its cuts begins there too, and makes the edit again.
"""

from collections.abc import Iterable

from gridlink.broker.storage.takeover import take_over
from gridlink.cluster.store.sqlite_store import files_of
from gridlink.config.spec import EarlierState, RunSpec
from gridlink.edits import folders
from gridlink.errors import ConfigError
from gridlink.folder import map_digests
from gridlink.folder.liveness import may_still_write
from gridlink.folder.stored_run import StoredRun
from gridlink.util.durable import make_folder, sync_folder, write_whole
from gridlink.util.own_files import PRIVATE, secure_folder
from gridlink.wire import heirs
from gridlink.wire.folder import RunFolder

PREFIX = "before-edit-"


def to_edit(present: StoredRun) -> StoredRun:
    present.open_states()
    for state in (present.view.spec.earlier or ())[-1:]:
        place = _place(present.folder, state.number)
        if place.manifest_file.exists() and not has_moved(present):
            return StoredRun(place).succeeding(present)
    return present


def holder_of(present: StoredRun, cut: int) -> StoredRun | None:
    """The oldest earlier state that has the cut, if any has, rewound in memory with `present`."""
    run = present.view.spec
    places = [_place(present.folder, each.number) for each in run.earlier or () if cut in each.cuts]
    place = next((each for each in places if each.manifest_file.exists()), None)
    if place is None and places and cut < (run.edited_at or 0):
        raise ConfigError(f"{places[0].path} is gone, and had this cut. Restore it from a copy.")
    if place is None:
        return None
    present.rewind(cut)
    return StoredRun(place).succeeding(present)


def has_moved(stored_run: StoredRun) -> bool:
    """Whether any rank may have put, read or taken a checkpoint since the edit. States are open."""
    view = stored_run.view
    if any(state.recovered for state in stored_run.states.values()):
        return True
    for name in view.spec.components:
        carried, record = stored_run.carryover(name), view.components[name]
        is_spent = carried is None and name in (view.spec.carryovers or ())
        if is_spent or record.checkpoint > record.inherited or stored_run.has_begun_in_part(name):
            return True
        if not stored_run.has_joined(name):
            continue
        if stored_run.has_put(name):
            return True
        for member in stored_run.members(name).values():
            for input, cursor in member.cursors.items():
                coupling = view.couplings.get(f"{name}.{input}")
                began = carried.standing.cursors.get(input) if carried else None
                if cursor.early > (carried.standing.early.get(input, 0) if carried else 0):
                    return True
                if coupling and cursor.unread > (began[1] if began else coupling.first):
                    return True
    return False


def copy_records(stored_run: StoredRun) -> None:
    """Before the edit is decided. `move_steps` does the rest."""
    folder = stored_run.folder
    folders.remove((place := _place(folder, stored_run.edits)).path)
    make_folder(place.path, PRIVATE)
    files = files_of(folder.store_file) | {folder.manifest_file.name: folder.manifest_file}
    for name, file in files.items():
        write_whole(place.path / name, file.read_bytes())
    map_digests.copy(folder, place)


def move_steps(folder: RunFolder, edited: RunSpec) -> None:
    """Out of the edited run's way, and off the disks, where nobody would mend them.

    It can be repeated. If the edit began from an earlier state, `prune` then removes them.
    """
    place = _place(folder, (edited.edits or 1) - 1)
    make_folder(place.path, PRIVATE)
    for disk in folder.data_dir("").glob("*/"):
        if may_still_write(folder, disk.name):  # It would add steps from before the edit.
            take_over(disk)
        make_folder(kept := place.data_dir(disk.name))
        for file in (steps := heirs.newest(disk)).glob("*.shard"):
            folders.move_file(file, kept)
        sync_folder(kept)
        sync_folder(steps)
    if folder.inheritance_dir.exists():
        folder.inheritance_dir.rename(place.inheritance_dir)
        sync_folder(place.path)


def prune(folder: RunFolder, run: RunSpec, states: Iterable[EarlierState]) -> None:
    """Keep only these, and any folder that has a user's files in it."""
    kept = {each.number for each in states}
    for number in range((run.edits or 0) + 1):
        path = _place(folder, number).path
        if number not in kept and not folders.foreign(path):
            folders.remove(path)


def keep_private(folder: RunFolder) -> None:
    """An earlier release left them open to all, and so may a copy."""
    for each in folder.manifest().run.earlier or ():
        if (path := _place(folder, each.number).path).exists():
            secure_folder(path, PRIVATE, ())


def require_room(folder: RunFolder, edits: int) -> None:
    """Raises `ConfigError` unless the next edit can use its folders, and later remove them."""
    for path in _place(folder, edits).path, folder.handover_dir, folders.draft_of(folder):
        folders.require_made(path)
    folders.require_made(folder.inheritance_dir, folder.path)


def _place(folder: RunFolder, number: int) -> RunFolder:
    return RunFolder(folder.path / f"{PREFIX}{number}")
