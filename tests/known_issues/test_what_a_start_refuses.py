from gridlink import GridlinkError
from gridlink.apps.choices import regular_grid
from tests.harness import cli
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs import test_backups_of_many_moments as backups
from tests.runs import test_slow_copies_of_a_live_run as slow
from tests.runs.stories import model, pair


@open_bug("operator/02")
def test_a_copy_that_cannot_rewind_goes_on_though_one_disk_heard_of_a_later_checkpoint(story):
    run = story(pair({}, backups.CUTS), **slow.THREE_DISKS)
    slow.copy_slowly(run, slow.ALL_BUT_ONE_DISK, slow.LAST_DISK, {"air": [80]})
    found = outcome(lambda: backups.goes_on_from(run))
    assert not isinstance(found, GridlinkError) or "records are older" in str(found)
    promised(not isinstance(found, GridlinkError), found)


@open_bug("lab/04")
def test_check_refuses_a_viewer_whose_grid_is_taken_out_of_its_command(story):
    text = model("ocean", puts=True)
    text += model("air", reads={"ocean": {}}, command="gridlink view --grid 12x6")
    (run := story(text)).link("air", grid=regular_grid(12, 6)).close()
    run.link("ocean").close()
    run.down()
    run.file.write_text(text.replace(" --grid 12x6", ""))
    done = cli("check", run.file, "--dir", run.dir)
    promised(done.returncode, done.stdout)
