"""A stopped experiment with one file damaged, which is rewound, branched or edited.

A refusal must leave the folder as it was. Otherwise the result must be that of the sound folder.
"""

import logging
import shutil

from msgspec.structs import replace

from gridlink.client.offline.recording_file import take_back
from gridlink.client.offline.replay import ReplayLink
from gridlink.config.coupling import inputs_of
from gridlink.config.runfile import parse
from gridlink.edits.handover import carry_over
from gridlink.errors import GridlinkError
from gridlink.folder.stored_run import StoredRun
from gridlink.launch.local import local_manifest
from gridlink.launch.preview import preview
from gridlink.launch.rewind import branch, rewind
from gridlink.plan.registration import register
from gridlink.wire.folder import RunFolder
from tests.fuzz.files import spoil_one
from tests.harness import Run
from tests.support.plan.exchange import bits
from tests.support.stories import GRID
from tests.support.upgrade.experiment import CARRIED, EDITED, job, store

_NEXT = CARRIED.replace('fields.x = { units = "K" }\n', 'fields.x = { units = "degF" }\n')


def _contents(path):
    """Without SQLite's scratch files."""
    files = (
        f for f in path.rglob("*") if f.is_file() and f.stat().st_size and "-shm" not in f.name
    )
    return {str(file.relative_to(path)): file.read_bytes() for file in files}


def _kept(folder):
    view = StoredRun(folder).view
    run = replace(view.run, start_list=tuple(replace(s, id="") for s in view.run.start_list))
    return folder.manifest().run, run, view.components, _contents(folder.inheritance_dir)


def _rewound(folder):
    return rewind(folder, 80), _kept(folder)


def _branched(folder):
    shutil.rmtree((child := RunFolder(folder.path.with_name("child"))).path, ignore_errors=True)
    return branch(folder, child, 40), _kept(child)


def _edited(folder):
    carry_over(parse(_NEXT), folder, new_cells=False)
    local_manifest(parse(_NEXT), folder, None, False)
    return _kept(folder)


def _previewed(folder):
    return list(preview(parse(_NEXT), folder))


def experiments(scratch):
    logging.disable()
    store(scratch / "stored.tar.gz")
    sound, folder = scratch / "stored", RunFolder(scratch / "run")
    shutil.unpack_archive(scratch / "stored.tar.gz", sound)
    expected = {}
    for command in (_rewound, _branched, _edited, _previewed):
        shutil.rmtree(folder.path, ignore_errors=True)
        shutil.copytree(sound, folder.path)
        expected[command] = command(folder)

    def case(dice):
        command = dice.choice(list(expected))
        before = _contents(spoil_one(dice, sound, folder.path, ("run.json", "cluster.sqlite")))
        try:
            found = command(folder)
        except GridlinkError as error:
            assert str(folder.path) in str(error), error
            assert before.items() <= _contents(folder.path).items(), f"a change, and then {error}"
            return "refused"
        assert found == expected[command], f"{command.__name__} otherwise"
        return "accepted"

    return case


def merged_recordings(scratch):
    """One that has heeded a rewind is replayed, or hears of another."""
    run, sound = Run(scratch, EDITED), scratch / "sound"
    job(run.up(), 0, 120, sound)
    rewind(run.folder, 80)
    job(run.up(), 80, 120, sound)
    inputs = inputs_of(run.spec.components, "air")

    def replayed(place):
        grids = {"": GRID}
        link = ReplayLink(place, "air", 0, lambda spec: (register(spec, grids, {}, {}), grids))
        due = ((name, t) for t in range(0, 120, 10) for name in inputs if link.due(name, t))
        frames = [link.get(name, t) for name, t in due]
        planes = [{n: (frame[n], frame.fraction(n)) for n in frame} for frame in frames]
        shares = frames[-1].fraction("x", part="ice"), link.coverage("ground", part="ice")
        return [*map(bits, planes), *(share.tobytes() for share in shares)]

    expected = replayed(sound)

    def case(dice):
        place = spoil_one(dice, sound, scratch / "spoilt")
        try:
            if dice.random() < 0.3:
                for coupling in inputs.values():
                    take_back(place, coupling, 40)
            else:
                assert replayed(place) == expected, "other frames"
        except GridlinkError:
            return "refused"
        return "accepted"

    return case


TARGETS = {"experiments": experiments, "merged-recordings": merged_recordings}
