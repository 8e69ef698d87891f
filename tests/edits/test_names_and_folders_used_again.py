"""A component may take a removed one's name, and a branch a folder that its user has prepared."""

import os

from gridlink.launch.rewind import branch, rewind
from gridlink.wire.folder import RunFolder
from tests.harness import cli
from tests.support.edits.owed_reads import edit, put_until
from tests.support.stories import globe, model, read, table

OCEAN = table("storage", keep_checkpoints=4) + model("ocean", puts=True, checkpoint_every=60)
BOTH = OCEAN + model("air", reads={"ocean": {"max_behind": 30}})


def test_a_rewind_does_not_take_a_component_for_its_detached_namesake(story):
    put_until(run := story(BOTH), 60)
    run.link("air", grid=globe(2, 2)).close()
    assert cli("detach", "air", "--dir", run.dir).returncode == 0
    run.down()
    run.file.write_text(BOTH + table("components.air.inputs.more", **{"from": "ocean.out"}))
    said = cli("check", run.file, "--dir", run.dir).stdout
    assert "air.more gets no reads" in said and "The first read" not in said
    for text, end in (OCEAN, 120), (BOTH, 180):
        edit(run, text)
        put_until(run, end)
    with run.link("air") as air:
        read(air, 120)
    for _ in range(2):
        run.down()
        rewind(run.folder, 60)
        put_until(run.up(), 120)
        with run.link("air") as air:
            read(air, air.next_time("ocean"), 70)


def test_a_branch_keeps_the_mode_and_group_of_its_folder(story, tmp_path):
    put_until(run := story(OCEAN), 60)
    run.down()
    (place := tmp_path / "private").mkdir(0o700)
    os.chown(place, -1, group := max(os.getgroups(), default=os.getgid()) if os.geteuid() else 4242)
    branch(run.folder, RunFolder(place), 60)
    assert (place.stat().st_mode & 0o777, place.stat().st_gid) == (0o700, group)
