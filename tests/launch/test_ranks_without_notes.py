"""A missing note is no proof of success, so a rank whose job needs its note must write one."""

import pytest

import gridlink
from tests.harness import wait_until
from tests.support.disks.small import fill, small_disk  # noqa: F401
from tests.support.launch.hidden_exits import KILL, PIPED, READER, SCRIPT
from tests.support.launch.scripts import EVERY_READ, job, notes, with_reader, write

READS = READER.format("pass")
FILL = """
try: pathlib.Path(os.environ["GRIDLINK_RUN"], "exits/ballast").write_bytes(bytes(5 << 20))
except OSError: once("filled")
"""


def without_notes(start_run, air, command, **keys):
    run = with_reader(start_run, air, command=command, **keys)
    (run.path / "air.sh").write_text("python air.py; true")
    run.dir.mkdir(0o700)
    (run.dir / "exits").touch()  # No mode would keep root from writing there.
    return run


@pytest.mark.parametrize("command", [PIPED, SCRIPT, f"setsid -w {PIPED}"])
def test_a_rank_whose_status_may_be_hidden_is_refused_at_its_join(start_run, command):
    run = without_notes(start_run, READS + "sys.exit(3)", command)
    assert (failed := job(run, "--restarts", "0")).wait() == 1
    assert "cannot write to" in failed.output and "add 137 to `ok_statuses`" in failed.output
    assert not (run.path / "air.0.notes").exists()

    (run.dir / "exits").unlink()
    assert (failed := job(run, "--restarts", "0")).wait() == 1
    assert "had itself exited with 3" in failed.output and notes(run, "air") == EVERY_READ


def test_catching_the_refusal_does_not_make_a_success(start_run):
    run = without_notes(start_run, "try: join()\nexcept gridlink.ConfigError: pass", PIPED)
    assert (failed := job(run, "--restarts", "0")).wait() == 1 and "had not joined" in failed.output


@pytest.mark.parametrize("status", [0, 3])
@pytest.mark.parametrize(
    ("command", "keys"),
    [
        ("python air.py", {}),
        ("python air.py 2>&1", {}),
        ("python air.py || exit", {"ok_statuses": [137]}),
    ],
)
def test_a_command_that_passes_the_status_on_needs_no_note(start_run, command, keys, status):
    run = without_notes(start_run, READS + f"sys.exit({status})", command, **keys)
    assert job(run, "--restarts", "0").wait() == bool(status)
    assert notes(run, "air") == EVERY_READ


def test_an_optional_rank_needs_none(start_run):
    run = without_notes(start_run, READS, PIPED, optional=True)
    job(run).result()
    assert notes(run, "air") == EVERY_READ


def test_a_rank_that_is_started_by_hand_needs_none(start_run, monkeypatch):
    run = without_notes(start_run, READS, PIPED)
    monkeypatch.setenv("GRIDLINK_START", "1-of-another-run")
    run.up()
    grid = gridlink.Grid.rectilinear([0, 1], [0, 1])
    with gridlink.join("air", 0, grid, [0], run=run.dir) as link:
        assert link.next_time("ocean") == 0


@pytest.fixture
def on_small_disk(start_run, small_disk):  # noqa: F811
    run = with_reader(start_run, "", command=PIPED)
    run.dir.mkdir(0o700)
    small_disk(run.dir / "exits")
    (run.dir / "exits").chmod(0o700)
    return run


@pytest.mark.parametrize(("last", "status"), [("", 0), ("sys.exit(3)", 1), (KILL, 1)])
def test_a_disk_that_fills_after_the_join_changes_no_verdict(on_small_disk, last, status):
    run = on_small_disk
    write(run, air=READS.replace("link.close()", FILL + "link.close()") + last)
    assert job(run, "--restarts", "0").wait() == status
    assert notes(run, "air") == EVERY_READ and (run.path / "filled").exists()


@pytest.mark.parametrize(("last", "status"), [("", 0), (KILL, 1)])
def test_a_note_that_cannot_be_changed_is_kept(start_run, last, status):
    no_writes = "import resource as r; r.setrlimit(r.RLIMIT_FSIZE, (0, r.RLIM_INFINITY))\n"
    writes = "r.setrlimit(r.RLIMIT_FSIZE, (r.RLIM_INFINITY, r.RLIM_INFINITY))\n"
    air = READS.replace("link.close()\n", f"{no_writes}link.close()\n{writes}") + last
    run = with_reader(start_run, air, command=PIPED)
    assert job(run, "--restarts", "0").wait() == status
    assert notes(run, "air") == EVERY_READ


def test_a_join_waits_for_room(on_small_disk):
    run = on_small_disk
    fill(run.dir / "exits")
    write(run, air=READS)
    waiting = job(run, "--restarts", "0")
    wait_until(lambda: "No space left" in waiting.output)
    (run.dir / "exits/ballast").unlink()
    waiting.result()
    assert notes(run, "air") == EVERY_READ
