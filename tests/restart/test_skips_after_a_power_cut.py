"""After a power cut, a first get skips no read, and the reads that come again are marked."""

import shutil

import pytest

import gridlink
from gridlink.client import admin
from tests.harness import PATIENCE
from tests.support.edits.editing import edit
from tests.support.mishaps import cut_power
from tests.support.restart.horizons import EVERY_BROKER, begin, mend, spoil  # noqa: F401
from tests.support.stories import INDEX, Pending, check, exchange, model, pair, put, read, table


def assert_refused(air, *times):
    for t in times:
        with pytest.raises(gridlink.UsageError, match="would skip the read"):
            air.get("ocean", t)


def go_on(air, unread, every=10, cells=INDEX):
    """No first get may pass `next_time`. From there, the reads before `unread` come with marks."""
    first = air.next_time("ocean")
    assert first <= unread
    assert_refused(air, first + every, unread + every)
    for t in range(first, unread + every, every):
        frame = air.get("ocean", t, timeout=PATIENCE)
        assert frame.repeated or t == unread
        check(frame, t - t % 10, cells)


def join(run):
    return run.link("ocean", broker="b1"), run.link("air", broker="b2")


@pytest.mark.parametrize("durability", ["memory", "disk"])
@pytest.mark.parametrize("made", [0, 1, 5])
@pytest.mark.parametrize("every", [10, 2], ids=["plain", "between"])
def test_a_first_get_cannot_skip_a_read_that_was_never_made(story, durability, made, every):
    input = {} if every == 10 else {"every": every, "between": "hold"}
    models = pair({"checkpoint_every": 80}, max_behind=9, **input)
    run = story(table("storage", durability=durability) + models, brokers=4)
    ocean, air = join(run)
    put(ocean, *range(0, 80, 10)), ocean.checkpoint(80)
    for t in range(0, unread := made * every, every):
        air.get("ocean", t)
    for _ in range(2):
        cut_power(run, [ocean, air])
        ocean, air = join(run.up())
        assert_refused(air, 70, unread + every)
    go_on(air, unread, every)


def test_a_mark_gives_a_later_life_no_leave_to_skip(story):
    run = story(pair({"checkpoint_every": 40}, max_behind=9), brokers=4)
    ocean, air = join(run)
    put(ocean, 0, 10, 20, 30), ocean.checkpoint(40), read(air, 0)
    cut_power(run, [ocean, air])
    _, air = join(run.up())
    read(air, 0), air.close()
    assert_refused(run.link("air", broker="b2"), 20, 30)


def test_a_model_begins_no_later_than_its_checkpoint(story):
    run = story(pair({"checkpoint_every": 60}, {"checkpoint_every": 30}, max_behind=9), brokers=4)
    ocean, air = join(run)
    put(ocean, *range(0, 60, 10)), ocean.checkpoint(60)
    read(air, 0, 10, 20), air.checkpoint(30)
    cut_power(run, [ocean, air])
    _, air = join(run.up())
    assert_refused(air, 40, 50)
    with pytest.raises(gridlink.UsageError, match="has to come first"):
        air.checkpoint(60)
    read(air, 30)


def test_a_rewind_does_not_take_the_reads_before_its_cut_for_made(story):
    models = pair({"checkpoint_every": 30}, {"command": "gridlink archive"}, max_behind=9)
    run = story(table("storage", recover="together") + models, brokers=4)
    ocean, air = join(run)
    put(ocean, 0, 10, 20), ocean.checkpoint(30), read(air, 0)
    cut_power(run, [ocean, air])
    assert admin.rewind(run.up().folder, None)[0] == 30
    assert_refused(join(run)[1], 20)


@pytest.mark.parametrize("lost", [0, 1], ids=["near", "far"])
def test_a_reader_loses_no_read_and_no_mark_with_either_holder_s_disk(story, lost):
    run = story(pair({"checkpoint_every": 80}, max_behind=9), brokers=4)
    ocean, air = join(run)
    put(ocean, *range(0, 80, 10)), ocean.checkpoint(80), read(air, 0, 10, 20, 30)
    folders = [run.folder.data_dir(name) for name in run.holders("air")]
    cut_power(run, [ocean, air])
    shutil.rmtree(folders[lost])
    _, air = join(run.up())
    go_on(air, 40)


def test_nor_with_disks_that_are_a_little_slow(begin):  # noqa: F811
    run, ocean, air = begin()
    put(ocean, 30, 40, 50), ocean.checkpoint(60)
    spoil(run, "slow", *EVERY_BROKER)
    read(air, 30, 40)
    cut_power(run, [ocean, air]), mend(run)
    go_on(join(run.up())[1], 50)


@pytest.mark.parametrize(
    ("fault", "lost_reads"),
    [("stuck", "accept"), ("full", "accept"), ("broken", "accept"), ("full", "fail")],
)
def test_saved_steps_are_read_though_no_disk_can_note_the_gets(begin, fault, lost_reads):  # noqa: F811
    """Under "fail", a get waits for a disk that is stuck: see test_horizons.py."""
    run, ocean, air = begin(air={"lost_reads": lost_reads})
    put(ocean, 30, 40, 50)
    spoil(run, fault, *EVERY_BROKER)
    Pending(read, air, 30, 40, 50).result()
    mend(run), exchange(ocean, air, 60)


def add_a_component(run, links):
    cut_power(run, links)
    run.up().down()
    return edit(run, run.file.read_text() + model("extra", reads={"ocean": {}})).up()


def test_an_edit_lets_no_rank_skip_what_only_another_has_read(story):
    run = story(pair({"checkpoint_every": 80}, {"ranks": 2}, max_behind=9), brokers=4)
    ocean = run.link("ocean", broker="b1")
    fast, slow = (run.link("air", rank, cells=INDEX[rank], broker="b1") for rank in (0, 1))
    put(ocean, *range(0, 80, 10)), ocean.checkpoint(80)
    read(fast, 0, 10, 20, cells=INDEX[0]), read(slow, 0, cells=INDEX[1])
    add_a_component(run, [ocean, fast, slow]).link("ocean", broker="b1")
    run.link("air", 0, cells=INDEX[0], broker="b2")
    assert_refused(slow := run.link("air", 1, cells=INDEX[1], broker="b2"), 30)
    go_on(slow, 10, cells=INDEX[1])


def test_an_edit_lets_a_reader_between_puts_skip_nothing(story):
    run = story(pair({"checkpoint_every": 80}, max_behind=9, every=5, between="hold"), brokers=4)
    ocean, air = run.link("ocean", broker="b1"), run.link("air", broker="b1")
    put(ocean, *range(0, 80, 10)), ocean.checkpoint(80)
    for t in range(0, 50, 5):
        air.get("ocean", t)
    _, air = join(add_a_component(run, [ocean, air]))
    go_on(air, 50, every=5)


def test_nor_may_a_synced_reader_that_was_killed_skip_one_after_down(story):
    run = story(table("storage", durability="disk") + pair(max_behind=9), brokers=4)
    ocean, air = join(run)
    put(ocean, *range(0, 80, 10)), read(air, 0, 10, 20)
    air._session.wait(air._inputs["ocean"].cursor.carrier)
    air.abort(), ocean.abort(), run.down()
    _, air = join(run.up())
    assert_refused(air, 40), read(air, 30)
