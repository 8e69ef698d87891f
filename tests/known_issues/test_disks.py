"""Open bugs that take two faults of disks at once."""

import gridlink
from tests.harness import cli
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs.mishaps import cut_power, stored
from tests.runs.stories import pair, put, table

SYNCED = table("storage", durability="disk") + table("timeouts", lost=6) + pair(max_behind=8)


def make_unreadable(run, broker):
    """A link to a folder can be listed, and not read."""
    for file in stored(run, broker):
        file.unlink()
        file.symlink_to(run.path)


@open_bug("copies2/04")
def test_an_old_disk_beside_an_unreadable_one_is_not_taken_for_the_whole_shard(story):
    run = story(SYNCED, brokers=4)
    ocean = run.link("ocean", broker="b3")
    run.link("air", broker="b0")
    put(ocean, 0, 10)
    near, far = run.holders("ocean")
    old = {file: file.read_bytes() for file in stored(run, far)}
    put(ocean, 20, 30)
    cut_power(run, [ocean])
    for file, content in old.items():
        file.write_bytes(content)
    make_unreadable(run, near)
    got = outcome(lambda: run.up().link("ocean").next_time("out"))
    promised(isinstance(got, gridlink.GridlinkError) or got == 40, f"it goes on from {got}")


@open_bug("copies2/04")
def test_a_broker_whose_log_cannot_be_read_can_be_given_up(story):
    run = story(SYNCED, brokers=4)
    ocean = run.link("ocean", broker="b3")
    run.link("air", broker="b0")
    put(ocean, 0, 10)
    near, far = run.holders("ocean")
    cut_power(run, [ocean])
    make_unreadable(run, near)
    for file in stored(run, far):
        file.unlink()
    refusal = outcome(lambda: run.up().link("ocean"))
    assert "--lost" in str(refusal), refusal
    drained = cli("drain", near, "--lost", "--dir", run.dir)
    promised(drained.returncode == 0, drained.stderr)
