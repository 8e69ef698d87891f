"""The page takes no rewound run for a finished one, and no failed run for a stopped one."""

import sys

from tests.harness import cli, gridlink_command, wait_until
from tests.support.browser import expect, figures, start_guest, visit
from tests.support.viewer import AIR, GRID, VIEWER, put

MODEL = """
import gridlink, os, pathlib, time
from tests.support.viewer import GRID, put
def await_file(name):
    while not pathlib.Path(__file__).with_name(name).exists():
        time.sleep(0.05)
with gridlink.join("air", grid=GRID) as link:
    if link.rewinds:
        await_file("never")
    for day in range(4):
        put(link, day, x=day) if link.spec.checkpoint_every else link.put(
            "state", day * 86400, dict.fromkeys("xyz", day + 0.0 * GRID.index)
        )
    await_file("crash")
    os._exit(3)
"""


def test_a_rewind_of_a_finished_run_takes_its_steps_off_the_page(start_run, page):
    run = start_run(AIR)
    with run.join("air", grid=GRID) as link:
        _, place = start_guest(run, "--stay", "--grid", "12x6")
        visit(page, place)
        for day in range(4):
            put(link, day, day)
        expect(page.locator("#time")).to_contain_text("2030-01-04")
    run.down()
    expect(page.locator("#headline")).to_contain_text("has finished")
    assert cli("rewind", "--dir", run.dir, "--to", "2d").returncode == 0
    expect(page.locator("#headline")).to_contain_text("The run is back at 2030-01-03")
    expect(page.locator("#time")).to_contain_text("2030-01-02")
    expect(figures(page).first).to_have_text("1")


def crash_under_run(start_run, page, text):
    text = text.replace("ranks = 1", f'ranks = 1\ncommand = "{sys.executable} air.py"')
    run = start_run(f'{text}{VIEWER}command = "gridlink view --grid 12x6"', up=False)
    (run.path / "air.py").write_text(MODEL)
    supervisor = run.start(gridlink_command("run", run.file, "--dir", run.dir))
    wait_until((run.dir / "viewer.url").exists)
    page.goto((run.dir / "viewer.url").read_text())
    expect(page.locator("#time")).to_contain_text("2030-01-04")
    (run.path / "crash").touch()
    return supervisor


def test_a_component_names_the_rank_whose_crash_ends_it(start_run, page):
    supervisor = crash_under_run(start_run, page, AIR.replace('checkpoint_every = "2d"', ""))
    assert supervisor.wait() == 1
    expect(page.locator("#headline")).to_contain_text("The run has failed: air rank 0")


def test_a_component_says_that_its_map_is_abandoned_when_all_recover_together(start_run, page):
    crash_under_run(start_run, page, f'storage.recover = "together"{AIR}')
    expect(page.locator("#headline")).to_contain_text("steps are abandoned. The viewer has exited")
