"""When a run is asked about the files outside its folder, and what `gridlink adopt` then does."""

import shutil
import sys
import tempfile

import pytest

from gridlink import RunHandle
from gridlink.cli.abandoned_files import take_back
from gridlink.util.outside import manifest
from gridlink.wire.folder import RunFolder
from tests.harness import cli, wait_until
from tests.support.archive.adoption import adopt, as_left_by, asked, refused_rewind
from tests.support.archive.archiver import start_archiver
from tests.support.archive.backups import MANY_CUTS, OCEAN, back_up
from tests.support.archive.guests import attached_guest, days, guest_job, moved
from tests.support.archive.histories import NORTHERN, daily_job, means, put_daily, rewind
from tests.support.archive.jobs import copy_of
from tests.support.archive.ocean import DAY
from tests.support.archive.restored_jobs import restore
from tests.support.archive.tape import MEANS


@pytest.fixture
def out(tmp_path):
    return tmp_path / "out"


@pytest.fixture
def run(start_run, out):
    """It has archived four days outside its folder."""
    daily_job(run := start_run(MANY_CUTS + MEANS, up=False), range(4), "--out", out).result()
    return run


def reach_by(run, path):
    run.dir, run.folder = path, RunFolder(path)


def back_up_in_mid_job(run, tmp_path):
    for broker in (brokers := run.broker_processes().values()):
        broker.suspend()
    back_up(run, tmp_path)
    for broker in brokers:
        broker.resume()


@pytest.mark.parametrize("release", ["", "0.7.0"])
def test_renames_links_backups_and_rewinds_need_no_word(run, out, tmp_path, release):
    as_left_by(release, run, out), back_up(run, tmp_path)
    reach_by(run, run.dir.rename(tmp_path / "renamed"))
    (link := tmp_path / "link").symlink_to(run.dir)
    reach_by(run, link), rewind(run, "2d")
    assert means(out) == [0, 1]
    daily_job(run, [2, 3], "--out", out := out.rename(tmp_path / "kept"), value=100).result()
    rewind(run, "0")
    assert means(out) == []


@pytest.mark.parametrize("how", ["restored", "moved to another disk"])
def test_nor_does_a_folder_that_was_written_anew_and_only_goes_on(run, out, tmp_path, how):
    back_up(run, tmp_path)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as place:
        restore(run, tmp_path, adopts=False) if how == "restored" else moved(run, place)
        daily_job(run, range(4, 8), "--out", out).result()
        rewind(run, "4d")
        assert means(out) == [0, 1, 2, 3]
        refused_rewind(run, "2d", out)


def test_nor_does_an_archive_inside_a_folder_that_was_written_anew(start_run, tmp_path):
    daily_job(run := start_run(MEANS, up=False), range(4)).result()
    back_up(run, tmp_path), rewind(restore(run, tmp_path, adopts=False), "2d")
    assert means(run.dir / "archive") == [0, 1]


def test_a_run_that_rewinds_by_itself_is_asked_at_its_start(start_run, out, tmp_path):
    text = f'storage.recover = "together"{OCEAN}command = "{sys.executable} o.py"'
    guest_job(run := start_run(text, up=False), range(4), "--lag", "1d", "--out", out)
    back_up(run, tmp_path), restore(run, tmp_path, adopts=False)
    done = cli("run", run.file, "--dir", run.dir)
    assert done.returncode == 1 and "if it went back to its last cut" in done.stderr
    adopt(run), run.up()
    assert days(out, "ocean_surface") == [0, 1, 2, 3]


def test_a_backup_from_mid_job_keeps_the_days_that_a_guest_had_written_by_then(
    start_run, out, tmp_path
):
    run = start_run(OCEAN.replace('checkpoint_every = "2d"', ""))
    with run.join("ocean", grid=NORTHERN) as ocean:
        guest = attached_guest(run, "--lag", "1d", "--out", out)
        put_daily(ocean, range(3))
        wait_until(lambda: len([*out.glob("*.nc")]) == 3)
        back_up_in_mid_job(run, tmp_path)
        put_daily(ocean, [3, 4])
    guest.result(), run.down()
    adopt(asked(restore(run, tmp_path, adopts=False), out)), run.up().down()
    take_back(RunHandle(run.dir))
    assert days(out, "ocean_surface") == [0, 1, 2]


def test_a_copy_adopts_its_originals_archive_only_by_name(start_run, run, out):
    copy = copy_of(start_run, run, MANY_CUTS + MEANS)
    assert "knows no archive" in adopt(copy)
    adopt(copy, out), rewind(copy, "2d")
    daily_job(copy, [2], "--out", out, value=100).result()
    assert f"the one in {copy.dir}" in daily_job(run, [4], "--out", out).output
    assert means(out) == [0, 1, 102]


def test_a_writer_that_loses_the_archive_in_mid_job_adds_nothing(start_run, run, out):
    copy = copy_of(start_run, run, MANY_CUTS + MEANS)
    rank = start_archiver(run.up(), "--out", out)
    with run.join("ocean", grid=NORTHERN) as ocean:
        wait_until(lambda: any("get" in each.call for each in run.status().ranks))
        adopt(copy, out), put_daily(ocean, [4])
    assert rank.wait() == 1 and f"the one in {copy.dir}" in rank.output
    assert means(out) == [0, 1, 2, 3]


def test_two_runs_share_a_folder_if_their_inputs_have_other_names(start_run, run, out):
    other = start_run(MEANS.replace("inputs.sea", "inputs.top"), up=False)
    rank = start_archiver(run.up(), "--out", out)
    with run.join("ocean", grid=NORTHERN) as ocean:
        put_daily(ocean, [4])
        daily_job(other, range(4), "--out", out, value=100).result(), rewind(other, "2d")
        put_daily(ocean, [5])
    rank.result()
    assert (means(out), means(out, "top")) == ([*range(6)], [100, 101])


def test_bad_words_change_nothing(start_run, run, out, tmp_path):
    daily_job(other := start_run(MEANS, up=False), [0]).result()
    for words, said in [
        ([tmp_path / "nowhere"], "holds no archive"),
        ([other.dir / "archive"], "another run"),
        (["--none", tmp_path], "none of the run's"),
        (["--none", "--lag", "1d"], "does not go with"),
        (["--lag", "soon"], "soon"),
    ]:
        done = cli("adopt", "--dir", run.dir, *words)
        assert done.returncode and said in done.stderr and "Traceback" not in done.stderr
    rewind(run, "2d")
    assert (means(out), means(other.dir / "archive")) == ([0, 1], [0])


def test_a_damaged_manifest_is_refused_until_it_is_written_anew(run, out):
    rewind(run, "2d"), daily_job(run, range(2, 6), "--out", out).result()
    page = out / manifest.FOLDER / "sea.json"
    page.write_bytes(page.read_bytes().replace(b"seal", b"zeal"))
    assert "is damaged" in daily_job(run, [6], "--out", out).output
    adopt(run, out), daily_job(run, [], "--out", out).result()
    assert means(out) == [*range(7)]
    rewind(run, "4d")
    assert means(out) == [*range(4)]


def test_a_page_is_written_once_in_a_job_however_many_files_that_has(run, out):
    rank, page = start_archiver(run.up(), "--out", out), out / manifest.FOLDER / "sea.json"
    with run.join("ocean", grid=NORTHERN) as ocean:
        put_daily(ocean, [4])
        wait_until(lambda: len([*out.glob("*.nc")]) == 5)
        before = page.stat().st_ino, page.read_bytes()
        put_daily(ocean, range(5, 9))
    rank.result()
    assert (page.stat().st_ino, page.read_bytes()) == before
    assert len(manifest.read(out, "sea").stretches) == 2


@pytest.mark.parametrize("by_way_of", [None, "/dev/shm"], ids=["a backup", "another file system"])
def test_a_folder_that_is_written_anew_under_another_name_goes_on_unasked(run, out, by_way_of):
    with tempfile.TemporaryDirectory(dir=by_way_of) as place:
        kept = shutil.copytree(run.dir, f"{place}/kept")
        shutil.rmtree(run.dir)
        reach_by(run, shutil.copytree(kept, run.path / "renamed"))
    daily_job(run, [4], "--out", out).result()
    assert means(out) == [0, 1, 2, 3, 4]


def test_a_restored_folder_is_marked_and_given_its_archive_by_one_command(run, out, tmp_path):
    kept = shutil.copytree(run.dir, tmp_path / "kept")
    daily_job(run, [4], "--out", out).result()
    shutil.rmtree(run.dir), shutil.copytree(kept, run.dir)
    assert "Marked" in adopt(asked(run, out), "--restored") and run.folder.restored_in()
    assert means(out) == [0, 1, 2, 3]
    done = cli("adopt", "--dir", run.up().dir, "--restored")
    assert done.returncode == 1 and "is running" in done.stderr


def test_files_that_were_moved_for_the_wrong_backup_return_with_the_right_one(run, out, tmp_path):
    back_up(run, tmp_path), daily_job(run, [4, 5], "--out", out).result()
    newer = shutil.copytree(run.dir, tmp_path / "newer")
    restore(run, tmp_path)
    assert means(out) == [0, 1, 2, 3]
    newer.rename(tmp_path / "backup")
    daily_job(restore(run, tmp_path, adopts=False), [6], "--out", out).result()
    assert means(out) == [*range(7)]


def test_a_backup_from_mid_job_keeps_the_days_before_its_cut_though_the_guest_was_behind(
    start_run, out, tmp_path
):
    run = start_run(OCEAN)
    with run.join("ocean", grid=NORTHERN) as ocean:
        guest = attached_guest(run, "--lag", "1d", "--out", out)
        put_daily(ocean, [0])
        wait_until(lambda: any(f"t={2 * DAY}" in each.call for each in run.status().ranks))
        guest.pause(), put_daily(ocean, [1]), ocean.checkpoint(2 * DAY)
        wait_until(lambda: RunHandle(run.dir).cuts()[-1] == 2 * DAY)
        back_up_in_mid_job(run, tmp_path), guest.resume()
        put_daily(ocean, [2, 3])
    guest.result(), run.down()
    adopt(asked(restore(run, tmp_path, adopts=False), out)), run.up().down()
    take_back(RunHandle(run.dir))
    assert days(out, "ocean_surface") == [0, 1]


def test_a_guest_that_came_after_a_backup_from_mid_job_keeps_no_day(start_run, out, tmp_path):
    run = start_run(OCEAN)
    with run.join("ocean", grid=NORTHERN) as ocean:
        back_up_in_mid_job(run, tmp_path)
        guest = attached_guest(run, "--lag", "1d", "--out", out)
        put_daily(ocean, range(3))
    guest.result(), run.down()
    adopt(restore(run, tmp_path, adopts=False), out), run.up().down()
    take_back(RunHandle(run.dir))
    assert days(out, "ocean_surface") == []
