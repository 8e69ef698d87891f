"""Keeps the run as it stood before an edit, with its run file, for as long as it can be of use.

A second edit begins there, if the run has not moved since, and so replaces the first. A rewind to
one of its cuts begins there too, and makes the edit again.
"""

import shutil
from collections.abc import Iterable
from contextlib import suppress

from gridlink.config.edits.effects import has_same_sources
from gridlink.config.spec import EarlierState, RunSpec
from gridlink.errors import ConfigError
from gridlink.launch import map_digests
from gridlink.launch.edits.stored_run import StoredRun
from gridlink.util.durable import make_folder, sync_folder, write_whole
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
    earlier = StoredRun(place).succeeding(present)
    earlier.open_states()
    with suppress(ConfigError):  # Its reads are then made again.
        present.open_states(after_a_crash=True)
        _pass_reads(earlier, present, cut)
    return earlier


def _pass_reads(earlier: StoredRun, present: StoredRun, cut: int) -> None:
    """A consumer without checkpoints may have made reads since, of the puts before the cut."""
    for key, old in earlier.view.couplings.items():
        new = present.view.couplings.get(key)
        if new and has_same_sources(old, new) and not old.checkpoint_every:
            ranks = present.ranks(new.consumer).values()
            unread = min((each.cursors[new.name].next_read for each in ranks), default=0)
            if unread > new.first:
                read = old.first_from(new.window(unread - new.input.every)[1] + 1)
                for member in earlier.ranks(old.consumer).values():
                    member.cursors[old.name].skip_to(min(read, old.first_after(cut)))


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
    _remove(place := _place(folder, stored_run.edits))
    make_folder(place.path)
    for file in *folder.path.glob(f"{folder.store_file.name}*"), folder.manifest_file:
        write_whole(place.path / file.name, file.read_bytes())
    map_digests.copy(folder, place)


def move_steps(folder: RunFolder, edited: RunSpec) -> None:
    """Out of the edited run's way, and off the disks, where nobody would mend them.

    It can be repeated. If the edit began from an earlier state, `prune` then removes them.
    """
    place = _place(folder, (edited.edits or 1) - 1)
    for disk in folder.data_dir("").glob("*/"):
        make_folder(kept := place.data_dir(disk.name))
        for file in disk.glob("*.shard"):
            shutil.move(file, kept / file.name)
        sync_folder(kept)
        sync_folder(disk)
    if folder.inheritance_dir.exists():
        make_folder(place.path)
        folder.inheritance_dir.rename(place.inheritance_dir)
        sync_folder(place.path)


def prune(folder: RunFolder, states: Iterable[EarlierState]) -> None:
    """Keep only these."""
    kept = {_place(folder, each.number).path for each in states}
    for path in {*folder.path.glob(f"{PREFIX}*")} - kept:
        _remove(RunFolder(path))


def _remove(place: RunFolder) -> None:
    """Its manifest goes first, so that nobody finds half of it."""
    if place.path.exists():
        place.manifest_file.unlink(missing_ok=True)
        shutil.rmtree(place.path)


def _place(folder: RunFolder, number: int) -> RunFolder:
    return RunFolder(folder.path / f"{PREFIX}{number}")
