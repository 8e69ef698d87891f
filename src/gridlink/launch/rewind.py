"""Takes a run back to a cut, or begins another experiment there."""

import shutil
from contextlib import suppress
from functools import partial

from msgspec.structs import replace

from gridlink.client import admin
from gridlink.client.old_grids import (
    accept_old_grids,
    are_old_grids_accepted,
    note_limits,
    noted_limits,
)
from gridlink.cluster.rewinding import account, choose_cut, earlier_cuts, refuse_lost
from gridlink.edits.draft import Edit, Joins
from gridlink.edits.earlier_states import holder_of, require_room
from gridlink.edits.handover import complete, edit_of, hand_over
from gridlink.edits.live_copy import give_up_later_steps, take_up_later_jobs
from gridlink.edits.upgrade.half_planned import refuse_half_planned
from gridlink.errors import ConfigError
from gridlink.folder import locks, map_digests
from gridlink.folder.next_start import check_rewind
from gridlink.folder.ownership import require_own
from gridlink.folder.stored_run import StoredRun
from gridlink.launch import local
from gridlink.util.durable import sync_folder, write_whole
from gridlink.util.provenance import provenance_of
from gridlink.wire.folder import FORMAT, WITH_CHANGEOVERS, RunFolder
from gridlink.wire.upgrade import missed_values

_WITHOUT_PROCESS = ("absent", "closed", "lost")


def rewind(folder: RunFolder, wanted: int | None) -> tuple[int, list[str]]:
    """Gives the cut, and what it means for each component."""
    if _needs_a_stop(folder, wanted):
        local.down(folder)
        done = rewind(folder, wanted)
        local.up(folder.manifest().run, folder)
        return done
    with locks.turn(folder):
        if locks.running(folder):
            return _through_brokers(folder, wanted)
        if not folder.is_half_edited():
            _require_store(folder)
        require_own(folder)
        complete(folder)
        is_of_two_jobs = take_up_later_jobs(stored_run := StoredRun(folder))
        old = give_up_later_steps(stored_run)
        cut = _choose(stored_run, wanted)
        if is_of_two_jobs and wanted is None:
            raise ConfigError(
                "The coordinator's records are older than the steps here, as in a copy of a live "
                f"run. To go on from the last cut that those steps reach, add --to {cut}."
            )
        if old and wanted is None:
            raise ConfigError(
                f"The last steps of the ranks on {min(old)} are on no disk here, as in a copy of a "
                f"live run. If they cannot be put back, give them up with --to {cut}."
            )
        check_rewind(folder, stored_run.view, cut)
        if earlier := holder_of(stored_run, cut):
            notes = _edit_again(folder, earlier)
            return cut, account(StoredRun(folder).view, cut) + notes
        lines = account(stored_run.view, cut)
        refuse_lost(stored_run.view, stored_run.lost_shards())
        if (manifest := folder.manifest()).format < FORMAT:  # Its release cannot read the record.
            if manifest.format < WITH_CHANGEOVERS:
                refuse_half_planned(manifest.run, folder, cut)
            folder.reseal()
        stored_run.store(cut)
        return cut, lines


def cuts(folder: RunFolder, timeout: float = 10) -> list[int]:
    """The times that `rewind` accepts, from the run's beginning on. It changes no file."""
    if locks.running(folder) or (folder.manifest().seeds and not folder.store_file.exists()):
        view, lacking = admin.browse(folder, timeout), set[int]()
    else:
        _require_store(folder)
        stored_run = StoredRun(folder)
        view, lacking = stored_run.view, _lacking(stored_run)
    accepted = []
    for cut in view.spec.begin, *view.cuts():
        with suppress(ConfigError):
            accepted.append(choose_cut(view, cut, lacking, is_live=False))
    return accepted


def _choose(stored_run: StoredRun, wanted: int | None) -> int:
    return choose_cut(stored_run.view, wanted, _lacking(stored_run), is_live=False)


def _lacking(stored_run: StoredRun) -> set[int]:
    return stored_run.lacking_cuts() - earlier_cuts(stored_run.view)


def _edit_again(folder: RunFolder, earlier: StoredRun) -> list[str]:
    """At a cut from before the last edit. Gives what there is to say of that."""
    require_room(folder, earlier.edits)
    try:
        edit = edit_of(folder.manifest().run, folder, earlier, Joins())
    except ConfigError as error:
        map_digests.copy(earlier.folder, folder)
        hand_over(folder, earlier, Edit(earlier.view.spec, earlier, Joins()))
        return [f"The run has its earlier run file again, since here {error}"]
    hand_over(folder, earlier, edit)
    return edit.gaps


def branch(parent: RunFolder, child: RunFolder, wanted: int | None) -> tuple[int, list[str]]:
    """The child is made under another name, so that it appears whole or not at all."""
    manifest = parent.manifest()
    if child.path.exists() and (not child.path.is_dir() or any(child.path.iterdir())):
        raise ConfigError(f"{child.path} exists already. A branch needs a new or empty folder.")
    if child.path.resolve().is_relative_to(parent.path.resolve()):
        raise ConfigError(f"A branch cannot lie inside {parent.path}, which stays unchanged.")
    place = child.path.resolve()
    draft = RunFolder(place.with_name(f".{place.name}.draft"))
    with locks.turn(parent):
        if locks.running(parent):
            raise ConfigError(f"Stop the run in {parent.path} with `gridlink down` first.")
        if parent.is_half_edited():
            raise ConfigError(f"A change was interrupted in {parent.path}. `gridlink up` ends it.")
        _require_store(parent)
        parent.identify()  # It refuses a disk of another run.
        stored_run = StoredRun(parent)
        cut = _choose(stored_run, wanted)
        source = (earlier := holder_of(stored_run, cut)) or stored_run
        lines = account(source.view, cut)
        if not earlier:
            stored_run.rewind(cut)
        try:
            shutil.rmtree(draft.path, ignore_errors=True)
            if place.exists():  # The draft replaces it, with its mode, group and attributes.
                draft.path.mkdir(0o700)
                shutil.chown(draft.path, group=place.stat().st_gid)
                shutil.copystat(place, draft.path)
            run = Edit(source.view.spec, source, Joins()).write(draft, keeps_earlier=False)
            draft.create(replace(manifest, run=run, seeds=[]))
            map_digests.copy(source.folder, draft)
            origin = manifest.identity.run if manifest.identity else ""
            replace(provenance_of(parent.path), parent=origin, branched_at=cut).write(draft.path)
            note_limits(draft, source.first_own_puts() | noted_limits(parent))
            if are_old_grids_accepted(parent):
                accept_old_grids(draft)
            for note in parent.path.glob("*.origin"):  # A stand-in's time 0.
                write_whole(draft.path / note.name, note.read_bytes(), 0o666)
            missed_values.copy_notes(parent.path, draft.path)
            draft.stopped_file.touch()
            draft.path.rename(place)
            sync_folder(place.parent)
        except (ConfigError, OSError) as error:
            raise ConfigError(f"The run in {parent.path} cannot be branched: {error}") from None
        finally:
            shutil.rmtree(draft.path, ignore_errors=True)
    return cut, lines


def _needs_a_stop(folder: RunFolder, wanted: int | None) -> bool:
    """Whether this machine's brokers are running, and the cut is from before their run's edit."""
    manifest = folder.manifest()
    if not (manifest.run.edited_at and manifest.local and locks.running(folder)):
        return False
    _refuse_live_ranks(folder)
    view = admin.browse(folder, local.START_TIMEOUT)
    cut = view.last_cut() if wanted is None else wanted
    return cut in view.cuts() and cut < (view.spec.edited_at or 0)


def _through_brokers(folder: RunFolder, wanted: int | None) -> tuple[int, list[str]]:
    _refuse_live_ranks(folder)
    cut, before = admin.rewind(folder, wanted, check=partial(check_rewind, folder))
    return cut, account(before, cut)


def _refuse_live_ranks(folder: RunFolder) -> None:
    """Guests do not keep a run from being rewound."""
    run = folder.manifest().run
    ranks = admin.status(folder, local.START_TIMEOUT + run.lost).ranks
    live = [r for r in ranks if r.component in run.components and r.state not in _WITHOUT_PROCESS]
    if live or locks.supervised(folder):
        who = f"{live[0].component} rank {live[0].rank}" if live else "Its supervisor"
        raise ConfigError(f"{who} is running. Stop the run first, with `gridlink down`.")


def _require_store(folder: RunFolder) -> None:
    if folder.store_file.exists() and folder.store_file.stat().st_size:
        return
    if folder.manifest().seeds:
        raise ConfigError(
            f"{folder.path} is one machine's part of a run. A branch needs a folder that all the "
            "machines share. To rewind, start the brokers without ranks, as `gridlink broker` does "
            "with no --share, and give the command on any of the machines."
        )
    raise ConfigError(f"{folder.store_file} is empty or gone, so the run's cuts are not known.")
