"""After a power cut, one holder of a synced shard has no whole log, and the other an old one."""

import shutil
import subprocess
from itertools import count

import pytest

import gridlink
from gridlink.folder.restoring import mark_restored
from tests.harness import cli, wait_until
from tests.support.disks.damaged_logs import SYNCED, crash, cut_short, recorded_mark, wipe
from tests.support.mishaps import cut_power, damage, down_after_a_loss, stored
from tests.support.stories import exchange, pair, put, read, table, values


def make_unreadable(run, broker):
    """A link to a folder can be listed, and not read."""
    for file in stored(run, broker):
        file.unlink()
        file.symlink_to(run.path)


def rot(run, broker):
    for file in stored(run, broker):
        file.write_bytes(bytes(8) + file.read_bytes()[8:])


def rot_a_step(run, broker):
    damage(stored(run, broker), values(30).tobytes())


@pytest.mark.parametrize("bad", [0, 1], ids=["near", "far"])
def test_the_shard_waits_for_the_unreadable_disk_until_that_is_given_up(story, bad):
    run, bad = crash(story, bad, make_unreadable)
    with pytest.raises(gridlink.GridlinkError, match=f"drain {bad} --lost"):
        run.up().link("ocean")
    assert cli("drain", bad, "--lost", "--dir", run.dir).returncode == 0
    with pytest.raises(gridlink.DataLost, match="is an old copy"):
        run.link("ocean")


def test_beside_a_damaged_log_the_loss_is_told_and_the_next_job_goes_back(story):
    run, _ = crash(story, 0, rot)
    with pytest.raises(gridlink.DataLost, match=r"is an old copy.*gridlink down"):
        run.up().link("ocean")
    down_after_a_loss(run)
    down_after_a_loss(run)  # With no coordinator.
    ocean = run.up().link("ocean")
    assert ocean.next_time("out") == 20
    put(ocean, 20)


@pytest.mark.parametrize("old", [False, True])
def test_down_does_not_count_an_old_disk_as_a_copy(story, old):
    run, _ = crash(story, 0, lambda *_: None, old)
    down = cli("down", "--dir", run.dir)
    assert (down.returncode, "fewer than two disks" in down.stderr) == (old, old)


def test_with_both_disks_gone_the_advice_is_to_put_one_back(story):
    run, holder = crash(story, 0, lambda *_: None, old=False)
    away = (run.dir / "data").rename(run.path / "away")
    with pytest.raises(gridlink.DataLost, match="put one of their data folders back"):
        run.up().link("ocean")
    down_after_a_loss(run), wipe(run, holder)
    (away / holder).rename(run.folder.data_dir(holder))
    assert run.up().link("ocean").next_time("out") == 60


def test_beside_a_new_disk_the_records_show_it_to_be_old(story):
    run, _ = crash(story, 1, wipe, mark=recorded_mark)
    with pytest.raises(gridlink.DataLost, match="is an old copy"):
        run.up().link("ocean")


@pytest.mark.parametrize("bad", [0, 1], ids=["near", "far"])
@pytest.mark.parametrize("paused", [0, 1])
def test_a_third_broker_shows_that_a_disk_lacks_only_the_last_put(story, bad, paused):
    run = story(SYNCED, brokers=4)
    ocean = run.link("ocean", broker="b3")
    run.link("air", broker="b3")
    put(ocean, 0, 10)
    holders = run.holders("ocean")
    files = *stored(run, holders[1 - bad]), *run.folder.data_dir(holders[1 - bad]).glob("*.acked")
    old = {file: file.read_bytes() for file in files}
    run.pause_broker(sorted(run.broker_processes().keys() - holders)[paused])
    put(ocean, 20)
    cut_power(run, [ocean])
    for file in stored(run, holders[1 - bad]):  # The last put may have begun a new one.
        file.unlink()
    for file, content in old.items():
        file.write_bytes(content)
    wipe(run, holders[bad])
    with pytest.raises(gridlink.DataLost, match="is an old copy"):
        run.up().link("ocean")


def test_synced_puts_go_on_while_no_third_broker_answers(story):
    run = story(SYNCED, brokers=4)
    put(ocean := run.link("ocean", broker="b3"), 0)
    for name in run.broker_processes().keys() - run.holders("ocean"):
        run.pause_broker(name)
    put(ocean, 10, 20, 30)
    cut_power(run, [ocean])
    assert run.up().link("ocean").next_time("out") == 40


def test_third_brokers_that_were_restarted_are_given_marks_again(story):
    run = story(SYNCED, brokers=3)
    put(ocean := run.link("ocean", broker="b0"), 0)
    air, times = run.link("air", broker="b0"), count(10, 10)
    (third,) = run.broker_processes().keys() - run.holders("ocean")
    run.kill_broker(third)
    (file := run.folder.data_dir(third) / "b0.acked").unlink(missing_ok=True)
    run.up(), read(air, 0)
    wait_until(lambda: (exchange(ocean, air, next(times)), file.exists())[1])


def restore(run):
    subprocess.run(["cp", "-a", run.dir, backup := run.path / "backup"], check=True)
    shutil.rmtree(run.dir)
    backup.rename(run.dir)


@pytest.mark.parametrize("restored", [False, True])
def test_beside_a_rotten_step_only_that_step_is_lost(story, restored):
    run, _ = crash(story, 0, rot_a_step)
    if restored:
        restore(run)
    assert run.up().link("ocean").next_time("out") == 60
    read(air := run.link("air"), 0, 10, 20)
    with pytest.raises(gridlink.DataLost):
        read(air, 30)


@pytest.mark.parametrize("bad", [0, 1], ids=["near", "far"])
def test_beside_a_log_that_is_cut_short_the_loss_is_told(story, bad):
    run, _ = crash(story, bad, cut_short)
    with pytest.raises(gridlink.DataLost, match="is an old copy or was cut short"):
        run.up().link("ocean")


def test_the_records_alone_show_that_both_logs_lack_steps(story):
    run, _ = crash(story, 0, cut_short, mark=recorded_mark)
    for file in run.dir.glob("data/*/*.acked"):
        file.unlink()
    with pytest.raises(gridlink.DataLost, match="is an old copy"):
        run.up().link("ocean")


def restore_around_the_token(run):
    """As `rsync` does, since that file has not changed."""
    shutil.copytree(run.dir, backup := run.path / "backup")
    (backup / "token").unlink()
    shutil.copytree(backup, run.dir, dirs_exist_ok=True)


def chmod(run):
    run.folder.token_file.chmod(0o400)


@pytest.mark.parametrize("handle", [restore, restore_around_the_token, chmod])
def test_however_the_folder_was_handled_the_run_is_told_and_then_goes_on(story, handle):
    """These are also the bytes of a backup whose logs were read before its marks."""
    run, _ = crash(story, 0, cut_short, mark=recorded_mark)
    handle(run)
    with pytest.raises(gridlink.DataLost, match=r"as in a backup.*gridlink down"):
        run.up().link("ocean")
    down_after_a_loss(run)
    assert run.up().link("ocean").next_time("out") == 30
    read(run.link("air"), 0, 10, 20)


def test_a_new_run_from_logs_that_were_copied_before_their_marks_is_told_and_goes_on(story):
    run, _ = crash(story, 0, cut_short, mark=recorded_mark)
    branch = story(SYNCED, brokers=4, up=False)
    subprocess.run(["cp", "-aT", run.dir, branch.dir], check=True)
    with pytest.raises(gridlink.DataLost, match="cut short"):
        branch.up().link("ocean")
    down_after_a_loss(branch)
    assert branch.up().link("ocean").next_time("out") == 30
    read(branch.link("air"), 0, 10, 20)


def test_the_advice_to_rewind_gives_every_reader_one_history(story):
    run, _ = crash(story, 0, cut_short)
    with pytest.raises(gridlink.DataLost, match=r"cannot be compared.*gridlink rewind"):
        run.up().link("ocean")
    down_after_a_loss(run), run.up()
    rewound = cli("rewind", "--dir", run.dir)
    assert rewound.returncode == 0, rewound.stderr
    ocean, air = run.link("ocean"), run.link("air")
    ocean.put("out", 0, {"x": values(0) + 1})
    assert (air.get("ocean", 0)["x"] == values(0) + 1).all()


def test_the_mark_of_a_job_that_was_undone_counts_for_nothing(story):
    def job(*times):
        put(ocean := run.up().link("ocean"), *times)
        ocean.close()
        run.down()

    run = story(SYNCED, brokers=2)
    put(ocean := run.link("ocean", broker="b0"), 0)
    ocean.close()
    run.down()
    subprocess.run(["cp", "-a", run.dir, backup := run.path / "backup"], check=True)
    job(10, 20, 30, 40)
    left = (file := run.dir / "data/b1/b0.acked").read_bytes()
    shutil.rmtree(run.dir)
    backup.rename(run.dir)
    job(10)
    file.write_bytes(left)
    assert run.up().link("ocean").next_time("out") == 20


@pytest.mark.parametrize("spoil", [make_unreadable, rot, rot_a_step, cut_short, wipe])
def test_one_bad_disk_alone_loses_nothing(story, spoil):
    run, _ = crash(story, 0, spoil, old=False, mark=recorded_mark)
    assert run.up().link("ocean").next_time("out") == 60


def test_an_unreadable_log_beside_an_empty_disk_can_be_given_up(story):
    run, bad = crash(story, 0, make_unreadable)
    for file in stored(run):
        if file.name.startswith("b3.") and file.parent.name != bad:
            file.unlink()
    with pytest.raises(gridlink.GridlinkError, match=f"drain {bad} --lost"):
        run.up().link("ocean")
    assert cli("drain", bad, "--lost", "--dir", run.dir).returncode == 0
    with pytest.raises(gridlink.DataLost, match="lost their copies"):
        run.link("ocean")
    assert "answers" in cli("drain", bad, "--lost", "--dir", run.dir).stderr


def with_one_disk_from_moments_before(story):
    """The seeds are paused, so that no third broker can hear of the last put."""
    text = table("storage", durability="disk") + table("timeouts", lost=6)
    run = story(text + pair(ocean={"checkpoint_every": 10}, max_behind=8), brokers=5)
    ocean = run.link("ocean", broker="b3")
    run.link("air", broker="b0")
    put(ocean, 0), ocean.checkpoint(10), put(ocean, 10)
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
    mark_restored(run.folder)
    return run


@pytest.mark.parametrize("rewound", ["live", "after a stop", "before any start"])
def test_a_lone_disk_that_is_marked_as_restored_serves_only_after_a_rewind(story, rewound):
    run = with_one_disk_from_moments_before(story)
    if rewound != "before any start":
        with pytest.raises(gridlink.ConfigError, match=r"restored from the middle.*rewind"):
            run.up().link("ocean")
    if rewound == "after a stop":
        run.down()
    done = cli("rewind", "--dir", run.dir)
    assert done.returncode == 0, done.stderr
    ocean = run.up().link("ocean")
    assert ocean.next_time("out") == 10
    put(ocean, 10, 20)
    read(run.link("air"), 0, 10, 20)


@pytest.mark.parametrize("end", ["clean, with one disk", "unclean, with both", "of a later job"])
def test_the_mark_refuses_nothing_else(story, end):
    run = story(SYNCED)
    if end == "of a later job":
        put(run.link("ocean"), 0)
        run.down()
        mark_restored(run.folder)
    ocean = run.up().link("ocean")
    put(ocean, *range(ocean.next_time("out"), 20, 10))
    near, _ = run.holders("ocean")
    run.down() if end == "clean, with one disk" else cut_power(run, [ocean])
    if end != "unclean, with both":
        wipe(run, near)
    if end != "of a later job":
        mark_restored(run.folder)
    read(run.up().link("air"), 0, 10)
