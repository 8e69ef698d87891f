"""Open bugs that show after a power cut, or while disks stall."""

import subprocess

import gridlink
from tests.support.disks.damaged_logs import SYNCED, crash, cut_short, recorded_mark, wipe
from tests.support.mishaps import cut_power, stored
from tests.support.restart.horizons import EVERY_BROKER, begin, mend, restart, spoil  # noqa: F401
from tests.support.stories import put
from tests.support.verdict import open_bug, outcome, promised


@open_bug("copies2/04")
def test_a_disk_that_is_only_moments_old_is_not_taken_for_the_whole_shard(story):
    """The seeds are paused, so that no third broker can hear of the last put."""
    run = story(SYNCED, brokers=5)
    ocean = run.link("ocean", broker="b3")
    run.link("air", broker="b0")
    put(ocean, 0, 10)
    near, far = run.holders("ocean")
    files = [*stored(run, far), *run.folder.data_dir(far).glob("*.acked")]
    old = {file: file.read_bytes() for file in files}
    for seed in {"b0", "b1", "b2"} - {far}:
        run.pause_broker(seed)
    put(ocean, 20)
    cut_power(run, [ocean])
    for file, content in old.items():
        file.write_bytes(content)
    wipe(run, near)
    got = outcome(lambda: run.up().link("ocean").next_time("out"))
    promised(isinstance(got, gridlink.GridlinkError) or got == 30, f"it goes on from {got}")


def test_a_new_run_from_a_folder_with_two_bad_disks_does_not_go_back_in_silence(story):
    run, _ = crash(story, 0, cut_short, mark=recorded_mark)
    branch = story(SYNCED, brokers=4, up=False)
    subprocess.run(["cp", "-aT", run.dir, branch.dir], check=True)
    got = outcome(lambda: branch.up().link("ocean").next_time("out"))
    promised(isinstance(got, gridlink.DataLost) or got == 60, f"it goes on from {got}")
