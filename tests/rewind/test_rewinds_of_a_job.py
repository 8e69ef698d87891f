"""What `gridlink run` makes of a crash, in a run that rewinds by itself, and where its jobs end."""

import sys

import netCDF4
import pytest

from gridlink.client import admin
from tests.harness import gridlink_command, wait_until
from tests.support.launch.rewinding import PRELUDE, component, job, prepare

DAY = 86400
TOGETHER = 'storage.recover = "together"\nrun = { start = "2030-01-01", end = "12d" }\n'
PUTS = 'outputs.out = { every = "1d", fields = ["x"] }\n'
READS = 'inputs.sea = "ocean.out"\n'


def starts(run, name):
    return (run.path / "starts").read_text().split().count(name)


def test_a_model_with_a_log_of_its_own_is_rewound_in_the_next_job(start_run):
    text = 'run.end = "12d"\n' + component("ocean", f'{PUTS}replay = "rewind"', log=">log 2>&1")
    ocean = """
        for day in days(link):
            if day == 6 and not link.rewinds:
                os.kill(os.getpid(), signal.SIGKILL)
        Path("rewinds").write_text(str(link.rewinds))
    """
    run = prepare(start_run, text, ocean=ocean)
    assert [job(run, "--restarts", 0).returncode for _ in range(2)] == [1, 0]
    assert (run.path / "rewinds").read_text() == str((4 * DAY,))


def test_a_guest_archiver_goes_back_with_the_run(start_run):
    ocean = """
        Path("joined").touch(), wait_for("attached")
        for day in days(link):
            if day == 6:
                wait_for("archive/*.nc", 7), crash_once()
        wait_for("archive/*.nc", 12)
    """
    run = prepare(start_run, TOGETHER + component("ocean", PUTS), ocean=ocean)
    assert archived_by_a_guest(run) == pytest.approx([0, 1, 2, 3, *range(104, 112)])


def test_so_does_one_that_has_made_its_last_read(start_run):
    ocean = """
        Path("joined").touch(), wait_for("attached")
        for day in days(link):
            if day == 11:
                wait_for("archive/*.nc", 12)
                time.sleep(0 if link.rewinds else 2)  # A guest that does not stay has then gone.
                crash_once()
        wait_for("left")
    """
    run = prepare(start_run, TOGETHER + component("ocean", PUTS), ocean=ocean)
    assert archived_by_a_guest(run) == pytest.approx([*range(8), *range(108, 112)])


def archived_by_a_guest(run):
    supervisor = run.start(gridlink_command("run", run.file, "--dir", run.dir))
    wait_until((run.path / "joined").exists)
    words = "--from", "ocean.out", "--every", "1d", "--reduce", "instant", "--out", "archive"
    guest = run.start(gridlink_command("archive", "--dir", run.dir, *words))
    wait_until(lambda: any(r.state == "waiting" for r in run.status().ranks))
    (run.path / "attached").touch()
    assert guest.wait() == 0, guest.output
    (run.path / "left").touch()
    assert supervisor.wait() == 0, supervisor.output
    found = []
    for file in sorted(run.path.glob("archive/*.nc")):
        with netCDF4.Dataset(file) as data:
            found.append(data["x"][:].mean())
    return found


def test_a_guest_viewer_goes_back_with_the_run(start_run):
    run = start_run(TOGETHER + component("ocean", PUTS))
    ocean = PRELUDE + "link = gridlink.join(NAME, grid=GRID)\nwait_for('never')"
    options = {"rank": 0, "env": {"GRIDLINK_COMPONENT": "ocean"}}
    first = run.script(ocean, **options)
    viewer = run.start(gridlink_command("view", "--dir", run.dir, "--port", 0))

    def is_reading():
        assert viewer.alive, viewer.output
        return any(rank.state == "waiting" for rank in run.status().ranks)

    wait_until(is_reading)
    first.kill()
    admin.rewind(run.folder, None)
    wait_until(lambda: "rewound" in viewer.output)
    run.script(ocean, **options)
    wait_until(is_reading)


def test_a_detach_counts_with_the_checkpoint_of_a_model_that_is_being_ended(start_run):
    text = TOGETHER + component("ocean", PUTS) + component("air", PUTS + READS)
    ocean = """
        for day in days(link):
            if day == 4:
                wait_for("writing"), crash_once()
    """
    air = """
        for day in days(link):
            if day < 2:
                link.get("sea", day * DAY)
            elif day == 2:
                link.detach()
            elif day == 3:
                signal.signal(signal.SIGTERM, lambda *_: Path("asked").touch())
                Path("writing").touch(), wait_for("asked")
                link.checkpoint(4 * DAY)
                os.kill(os.getpid(), signal.SIGKILL)
    """
    run = prepare(start_run, f"timeouts.lost = 20\n{text}", ocean=ocean, air=air)
    done = job(run)
    assert done.returncode == 0 and f"Rewound to t={4 * DAY}" in done.stderr, done.stderr


def test_a_reader_that_has_left_before_the_cut_is_not_started_again(start_run):
    text = TOGETHER.replace("12d", "16d") + component("ocean", PUTS) + component("air", READS)
    ocean = """
        for day in days(link):
            if day == 9:
                while link.restart_time < 8 * DAY:
                    time.sleep(0.02)
                crash_once()
    """
    air = """
        assert not link.restart_time, "its restart files are gone"
        for day in days(link):
            link.get("sea", day * DAY)
            if day == 5:
                break
        link.detach()
    """
    run = prepare(start_run, text, ocean=ocean, air=air)
    jobs = [job(run, "--for", "12d") for _ in range(2)]
    assert [each.returncode for each in jobs] == [75, 0], [each.stderr for each in jobs]
    assert (starts(run, "ocean"), starts(run, "air")) == (3, 1)


def test_an_archiver_whose_checkpoints_lead_by_months_leaves_the_run_its_cuts(start_run):
    text = 'run = { start = "2030-01-01", end = "365d" }\n' + component("ocean", PUTS, "1d")
    text += f"""
        [components.archive]
        ranks = 1
        command = "{sys.executable} -m gridlink archive"
        checkpoint_every = "1d"
        inputs.sea = {{ from = "ocean.out", every = "90d", reduce = "mean", lag = "1d" }}
    """
    ocean = """
        handle = gridlink.RunHandle(link.folder.path)
        while max(each.restart_time for each in handle.status(60).components) < 90 * DAY:
            time.sleep(0.1)
        for day in days(link):
            assert day < 3, f"the cuts are {[cut // DAY for cut in handle.cuts(60)]}"
    """
    assert (
        "the cuts are [2, 3]" in job(prepare(start_run, text, ocean=ocean), "--restarts", 0).stderr
    )


def test_a_job_of_a_year_that_begins_in_mid_month_ends_at_a_cut(start_run):
    text = 'run = { start = "2030-01-01", calendar = "noleap", end = "730d" }\n'
    ocean = """
        Path("end").write_text(str(link.run.end // DAY))
        for day in days(link):
            assert day < 41
    """
    run = prepare(start_run, text + component("ocean", PUTS, "5d"), ocean=ocean)
    for end in "365", "395":
        job(run, "--for", "1year", "--restarts", 0)
        assert (run.path / "end").read_text() == end


def test_a_job_whose_model_leaves_out_the_put_ahead_says_so(start_run):
    text = TOGETHER + component("ocean", PUTS.replace(" }", ", ahead = true }"))
    failed = job(prepare(start_run, text, ocean=" [*days(link)]"), "--for", "4d")
    assert failed.returncode == 1 and "ocean has exited without its first put" in failed.stderr
