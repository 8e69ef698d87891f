"""A stop drops the guests, so a job lets them read what its models have put."""

import sys
from contextlib import suppress
from itertools import count

import pytest

import gridlink
from gridlink.apps.archive import hooks
from gridlink.client import admin
from gridlink.launch.supervision.last_reads import LastReads
from tests.harness import cli, gridlink_command, wait_until
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.launch.runs import free_seeds, start_machine
from tests.support.launch.scripts import job, write
from tests.support.rewind.together import TOGETHER
from tests.support.stories import model

OCEAN = """
with join() as link:
    once("joined"), until("attached")
    for t in link.times(10):
        link.put("out", t, {"x": [float(t)]})
        link.checkpoint(t + 10)
"""
WITH_AN_IDLE_RANK = """
cells = gridlink.Grid.rectilinear([0, 1], [0, 1]).index.ravel()[rank:]
with gridlink.join(name, grid=gridlink.Grid.rectilinear([0, 1], [0, 1]), cells=cells) as link:
    once("joined"), until("attached")
    for t in () if rank else link.times(10):
        link.put("out", t, {"x": [float(t)]})
"""
FAILING_OCEAN = """
with join() as link:
    once("joined"), until("attached")
    for t in 0, 10:
        link.put("out", t, {"x": [float(t)]})
    until("fail")
    raise SystemExit(3)
"""
LATE_ARCHIVER = """
import pathlib, sys, time
import gridlink
from gridlink.cli.main import main

def next_time(link, name, ask=gridlink.Link.next_time):
    pathlib.Path("attached").touch()
    while not pathlib.Path("stopped").exists():
        time.sleep(0.05)
    return ask(link, name)

gridlink.Link.next_time = next_time
sys.argv[1:] = "archive", "--every", "10s", "--reduce", "instant"
sys.exit(main())
"""
WAITING = "Waiting for the last reads of notebook"


def lone_ocean(start_run, settings):
    ocean = model("ocean", puts=True, command="python ocean.py", checkpoint_every=10)
    run = start_run(f"{settings}\n{ocean}", up=False)
    write(run, ocean=OCEAN)
    return run


def guest(run, folder, **read):
    wait_until((run.path / "joined").exists)
    inputs = {"sea": {"from": "ocean.out", "max_behind": 8, **read}}
    grid = gridlink.Grid.rectilinear([0, 1], [0, 1])
    link = gridlink.attach("notebook", inputs, grid=grid, run=folder)
    (run.path / "attached").touch()
    return link


def with_guest(start_run, settings, *options, **read):
    run = lone_ocean(start_run, settings)
    return job(run, *options), guest(run, run.dir, **read)


def read_late(link, commands):
    wait_until(lambda: any(WAITING in each.output or not each.alive for each in commands))
    times = range(link.next_time("sea"), 40, 10)
    assert [link.get("sea", t)["x"].item() for t in times] == list(times) != []


@pytest.mark.parametrize(
    ("settings", "options", "status"),
    [
        ("run.end = 40", (), 0),
        ("run.end = 80", ("--for", "40"), 75),
        (f"run.end = 40\n{TOGETHER}", (), 0),
    ],
    ids=["end", "chain", "together"],
)
def test_a_guest_that_is_behind_gets_the_jobs_last_steps(start_run, settings, options, status):
    command, link = with_guest(start_run, settings, *options)
    read_late(link, [command])
    assert command.wait() == status and "dropped" not in command.output
    link.abort()


def test_so_it_does_in_a_job_of_shares(start_run):
    etcd_or_skip()
    run, seeds = lone_ocean(start_run, "run.end = 40"), free_seeds()
    machines = [start_machine(run, seeds, index, f"{index}/3") for index in range(3)]
    read_late(link := guest(run, run.path / "disk0"), machines)
    assert not any("dropped" in machine.result() for machine in machines)
    link.abort()


def test_so_it_does_if_a_rank_with_no_cells_puts_nothing(start_run):
    run = start_run(
        f"run.end = 40\n{model('ocean', 2, puts=True, command='python ocean.py')}", up=False
    )
    write(run, ocean=WITH_AN_IDLE_RANK)
    command = job(run)
    link = guest(run, run.dir)
    wait_until(lambda: not command.alive or WAITING in command.output)
    assert [each.behind for each in admin.status(run.folder).inputs] == [4]
    read_late(link, [command])
    assert "dropped" not in command.result()
    link.abort()


def test_so_does_one_that_fails_meanwhile_and_takes_its_place_again(start_run):
    run = lone_ocean(start_run, "run.end = 40")
    command, link = job(run), guest(run, run.dir)
    wait_until(lambda: not command.alive or WAITING in command.output)
    with suppress(OSError), link:
        raise OSError
    wait_until(lambda: "lost" in [rank.state for rank in admin.status(run.folder).ranks])
    assert LastReads(run.folder, 60).are_due()
    read_late(link := guest(run, run.dir), [command])
    assert "dropped" not in command.result()
    link.abort()


def test_one_that_keeps_dying_and_makes_no_read_is_dropped(start_run, monkeypatch):
    """Each look finds it just killed."""
    run = lone_ocean(start_run, 'run.end = 40\ntimeouts = { lost = "1h", stalled = "2h" }')
    status = admin.status
    command, link = job(run), guest(run, run.dir)
    wait_until(lambda: not command.alive or WAITING in command.output)

    def just_killed(*arguments):
        found = status(*arguments)
        found.ranks[-1].state, looks[0] = "lost" if looks[0] % 3 else "running", looks[0] + 1
        return found

    looks, last_reads = [0], LastReads(run.folder, 2)
    monkeypatch.setattr(admin, "status", just_killed)
    monkeypatch.setattr(last_reads._clock, "now", count(step=0.1).__next__)  # Looks may be slow.
    wait_until(lambda: not last_reads.are_due())
    assert command.alive and looks[0] > 3
    link.close()
    command.result()


def test_an_idle_guest_is_named_and_dropped_after_lost(start_run):
    command, link = with_guest(start_run, "run.end = 40\ntimeouts.lost = 8")
    assert "notebook is dropped" in command.result()
    link.abort()


@pytest.mark.parametrize("is_frozen", [True, False])
def test_a_guest_archiver_gives_0_only_if_it_has_every_saved_read(start_run, is_frozen):
    command = job(run := lone_ocean(start_run, "run.end = 20\ntimeouts.lost = 8"))
    wait_until((run.path / "joined").exists)
    archiver = run.start(gridlink_command("archive", "--every", "10s", "--reduce", "instant"))
    wait_until(lambda: any(r.component == "guest_archiver" and r.call for r in run.status().ranks))
    if is_frozen:
        archiver.pause()
    (run.path / "attached").touch()
    assert ("guest_archiver is dropped" in command.result()) == is_frozen
    if is_frozen:
        archiver.resume()
    assert archiver.wait() == is_frozen, archiver.output
    assert ("the archive lacks that read" in archiver.output) == is_frozen


@pytest.mark.parametrize("is_frozen", [True, False])
def test_so_it_does_on_a_machine_that_keeps_no_last_status(start_run, is_frozen):
    etcd_or_skip()
    run, seeds = lone_ocean(start_run, "run.end = 20\ntimeouts.lost = 20"), free_seeds()
    machines = [start_machine(run, seeds, index, f"{index}/4") for index in range(4)]
    wait_until((run.path / "joined").exists)
    folder = run.path / "disk3"
    wait_until(lambda: cli("status", "--dir", folder).returncode == 0)
    options = "--dir", folder, "--every", "10s", "--reduce", "instant"
    archiver, handle = run.start(gridlink_command("archive", *options)), gridlink.RunHandle(folder)
    wait_until(lambda: any(r.call for r in handle.status(60).ranks if "guest" in r.component))
    if is_frozen:
        archiver.pause()
    (run.path / "attached").touch()
    assert ("is dropped" in "".join(machine.result() for machine in machines)) == is_frozen
    with pytest.raises(gridlink.ConfigError):
        handle.last_status()
    if is_frozen:
        archiver.resume()
    assert archiver.wait() == is_frozen, archiver.output
    assert ("the archive lacks that read" in archiver.output) == is_frozen


@pytest.mark.parametrize("is_frozen", [True, False])
def test_so_it_does_after_a_job_of_shares_that_failed(start_run, is_frozen):
    etcd_or_skip()
    run, seeds = lone_ocean(start_run, "run.end = 80"), free_seeds()
    write(run, ocean=FAILING_OCEAN)
    machines = [start_machine(run, seeds, i, f"{i}/4", "--restarts", "0") for i in range(4)]
    wait_until((run.path / "joined").exists)
    folder = run.path / "disk1"
    wait_until(lambda: cli("status", "--dir", folder).returncode == 0)
    options = "--dir", folder, "--every", "10s", "--reduce", "instant"
    archiver, handle = run.start(gridlink_command("archive", *options)), gridlink.RunHandle(folder)

    def waits_at(t):
        ranks = (r for r in handle.status(60).ranks if "guest" in r.component)
        return any(r.call.startswith("get") and t in r.inputs.values() for r in ranks)

    wait_until(lambda: waits_at(0))
    if is_frozen:
        archiver.pause()
    (run.path / "attached").touch()
    wait_until(lambda: is_frozen or waits_at(20))
    (run.path / "fail").touch()
    assert all(machine.wait() for machine in machines)
    if is_frozen:
        archiver.resume()
    assert archiver.wait() == is_frozen, archiver.output
    assert ("lacks that read and any later ones." in archiver.output) == is_frozen


def test_so_it_does_if_the_stop_comes_before_its_first_get(start_run):
    command = job(run := lone_ocean(start_run, "run.end = 20\ntimeouts.lost = 8"))
    wait_until((run.path / "joined").exists)
    archiver = run.start([sys.executable, "-c", LATE_ARCHIVER])
    assert "guest_archiver is dropped" in command.result()
    (run.path / "stopped").touch()
    assert archiver.wait() == 1 and "the archive lacks that read" in archiver.output


def test_one_that_asks_for_the_runs_past_as_it_stops_waits_for_no_coordinator(
    start_run, monkeypatch
):
    run = lone_ocean(start_run, "").up()
    handle, locate = gridlink.RunHandle(run.dir), admin.RunLocator
    before = hooks.past(handle)

    def stop_first(*arguments):
        monkeypatch.setattr(admin, "RunLocator", locate)
        run.down()
        return locate(*arguments)

    monkeypatch.setattr(admin, "RunLocator", stop_first)
    assert hooks.past(handle) == before and handle.stopped


def test_no_job_waits_for_a_mean_that_it_has_not_completed(start_run):
    command, link = with_guest(start_run, "run.end = 40", every=100, reduce="mean", lag=10)
    assert WAITING not in command.result()
    link.abort()
