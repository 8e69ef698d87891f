"""The files that an edit leaves are damaged, lost, or put back from the wrong copy."""

import shutil

import pytest

import gridlink
from gridlink.config.runfile import parse
from gridlink.launch.rewind import rewind
from gridlink.wire.folder import FORMAT, RunFolder
from tests.support import stored
from tests.support.edits.redecompose import halves, refused, resume
from tests.support.stories import NORTH, SOUTH, pair, read, values


def test_one_damaged_copy_of_each_carryover_is_passed_over(story):
    run = resume(halves(story, 0, 10), pair())
    for name in "bequest", "0", "1":
        file = run.folder.inheritance_dir / "ocean" / name
        file.write_bytes(file.read_bytes()[:-1] + b"?")
    run.link("ocean")
    read(run.link("air"), 0, 10)


@pytest.mark.parametrize("files", ["1*", "*"])
def test_the_carryover_of_another_member_of_an_ensemble_is_not_served(story, files):
    ours, theirs = halves(story, 0), story(pair({"ranks": 2}))
    theirs.link("air")
    for rank, cells in enumerate((SOUTH, NORTH)):
        theirs.link("ocean", rank, cells=cells).put("out", 0, {"x": values(7, cells)})
    theirs.down()
    resume(ours, pair()), resume(theirs, pair())
    for file in theirs.folder.inheritance_dir.glob(f"ocean/{files}"):
        shutil.copy(file, ours.folder.inheritance_dir / "ocean")
    with pytest.raises(gridlink.DataLost, match="another run"):
        ours.link("ocean")


def test_a_run_whose_carryovers_are_gone_does_not_begin_again(story):
    run = resume(halves(story, 0, 10), pair())
    run.down()
    shutil.rmtree(run.folder.inheritance_dir)
    with pytest.raises(gridlink.ConfigError, match="is gone, and has what the last edit left"):
        run.up()


def test_a_manifest_from_before_an_edit_gives_no_field_another_s_values(story):
    def text(more=""):
        plain = pair({"checkpoint_every": 10}, fields=["x"])
        return plain.replace("fields.x =", f"{more}fields.x =")

    run = story(text())
    run.link("ocean"), run.link("air"), run.down()
    old = run.folder.manifest_file.read_bytes()
    with resume(run, text("fields.a = {}\n")).link("ocean") as ocean:
        ocean.put("out", 0, {"a": values(99), "x": values(0)})
        ocean.checkpoint(10)
    run.link("air"), run.down()
    run.folder.manifest_file.write_bytes(old)
    run.up().link("ocean")
    read(run.link("air"), 0)


def test_records_from_before_an_edit_are_refused(story):
    run = halves(story, 0)
    old = {file: file.read_bytes() for file in run.dir.glob("cluster.sqlite*")}
    resume(run, pair()).down()
    for file in run.dir.glob("cluster.sqlite*"):
        file.unlink()
    for file, content in old.items():
        file.write_bytes(content)
    refused(run, pair(), "from before the run's last edit")


def test_a_start_that_is_refused_has_made_no_edit(story):
    run = halves(story, 0)
    before, run.brokers = run.folder.manifest(), 2
    run.spec = parse(pair())
    with pytest.raises(gridlink.ConfigError, match="cannot resume with 2"):
        run.up()
    assert run.folder.manifest() == before


def test_a_rewind_leaves_no_run_in_the_format_of_an_earlier_release(tmp_path):
    stored.unpack(stored.HERE / "released_0.3.0.tar.xz", tmp_path)
    rewind(folder := RunFolder(tmp_path / "run"), 0)
    assert folder.manifest().format == FORMAT


def test_a_reader_is_told_why_saved_steps_need_their_producer(story):
    edited = pair({"ranks": 2}, delivery="bundled") + '[timeouts]\nstalled = "5s"\n'
    air = (run := resume(halves(story, 0), edited)).link("air")
    with pytest.raises(gridlink.PeerStalled, match=r"ocean rank 0.* since the run was edited"):
        air.get("ocean", 0)
    for rank, cells in enumerate((SOUTH, NORTH)):
        run.link("ocean", rank, cells=cells).close()
    read(air, 0)
