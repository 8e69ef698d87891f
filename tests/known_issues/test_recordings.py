"""Open bugs of recordings that lack what would tell two cases apart."""

import shutil
import tempfile
from pathlib import Path

import gridlink
from gridlink.wire.folder import RunFolder
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs import stored
from tests.runs.stories import SOUTH, pair, put
from tests.runs.test_identity import copy, stopped
from tests.runs.test_recording_is_faithful import NORTHERN_SEA, tape

__all__ = ["tape"]


@open_bug("clients1/10")
def test_a_replay_of_0_4_0_knows_which_ranks_had_sources(story, tape):
    run = story(pair())
    put(run.link("ocean", grid=NORTHERN_SEA), 0)
    tape.record(run).get("ocean", 0, timeout=60)
    (note,) = tape.path.rglob("*.sourceless")
    note.unlink()  # That release wrote none.
    (south := tape.replay(cells=SOUTH)).get("ocean", 0)
    promised(not south.has_sources("ocean"), "a rank over land has sources")


@open_bug("known/15")
def test_frames_of_0_4_0_are_not_taken_for_those_of_another_input(tape):
    stored.unpack("experiment_0.4.0_recording.tar.gz", tape.path)

    def share_of_sea():
        return tape.replay().get("ground", 10).fraction("x", part="sea").tolist()

    recorded = share_of_sea()
    shutil.copy(next(tape.path.glob("ground.ice/*.frames")), tape.path / "ground.sea")
    got = outcome(share_of_sea)
    promised(isinstance(got, gridlink.DataLost) or got == recorded, f"{got} for {recorded}")


@open_bug("known/17")
def test_a_copy_whose_original_is_out_of_sight_is_another_run(story):
    run, branch = stopped(story), story(pair(), up=False)
    original = run.id
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        branch.dir = Path(place, "copy")
        branch.folder = RunFolder(branch.dir)
        copy(run.dir, branch.dir)
        (run.path / "far/away").mkdir(parents=True)
        run.dir = run.dir.rename(run.path / "far/away/elsewhere")
        run.folder = RunFolder(run.dir)
        found = branch.up().link("air").run_id
        branch.down()
    promised(found != original, "the copy has its original's run_id")
