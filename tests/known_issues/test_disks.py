"""Open bugs that take two faults of disks at once."""

import gridlink
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs.mishaps import cut_power, stored
from tests.runs.stories import put
from tests.runs.test_old_disk_beside_a_bad_one import SYNCED, wipe


@open_bug("copies2/04")
def test_a_disk_that_is_only_moments_old_is_not_taken_for_the_whole_shard(story):
    """The seeds are paused, so that their records cannot hear of the last put."""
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
