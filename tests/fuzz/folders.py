"""A stopped experiment with one file damaged, which is rewound, branched or edited.

A refusal must leave the folder as it was. Otherwise the result must be that of the sound folder.
"""

import logging
import shutil

from gridlink.config.runfile import parse
from gridlink.errors import GridlinkError
from gridlink.launch.local import local_manifest
from gridlink.launch.preview import preview
from gridlink.launch.redecompose.export import carry_over
from gridlink.launch.redecompose.stored_run import StoredRun
from gridlink.launch.rewind import branch, rewind
from gridlink.wire.folder import RunFolder
from tests.fuzz.files import spoil_one
from tests.runs.test_stored_experiment import CARRIED, store

_NEXT = CARRIED.replace('fields.x = { units = "K" }\n', 'fields.x = { units = "degF" }\n')


def _contents(path):
    """Without SQLite's scratch files."""
    files = (
        f for f in path.rglob("*") if f.is_file() and f.stat().st_size and "-shm" not in f.name
    )
    return {str(file.relative_to(path)): file.read_bytes() for file in files}


def _kept(folder):
    view = StoredRun(folder).view
    return folder.manifest().run, view.run, view.components, _contents(folder.inheritance_dir)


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


TARGETS = {"experiments": experiments}
