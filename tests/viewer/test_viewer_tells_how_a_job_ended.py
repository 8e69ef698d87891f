"""The page takes no rewound run for a finished one, and no failed run for a stopped one."""

import signal
import sys

import pytest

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
    expect(page.locator("#headline")).to_contain_text("have closed their links")
    assert cli("rewind", "--dir", run.dir, "--to", "2d").returncode == 0
    expect(page.locator("#headline")).to_contain_text("The run is back at 2030-01-03")
    expect(page.locator("#components")).not_to_contain_text("2030-01-04")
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


@pytest.fixture
def headlines(page):
    """Every headline that the page shows, also across its reloads."""
    shown = []
    page.expose_function("noteHeadline", lambda text: shown.append(text))
    page.add_init_script(
        """addEventListener("DOMContentLoaded", () => {
            const headline = document.getElementById("headline");
            new MutationObserver(() => noteHeadline(headline.textContent))
                .observe(headline, { childList: true, characterData: true, subtree: true });
        });"""
    )
    return shown


def test_a_components_page_follows_it_when_all_recover_together(start_run, page, headlines):
    loads = []
    page.on("load", lambda _: loads.append(None))
    crash_under_run(start_run, page, f'storage.recover = "together"{AIR}')
    wait_until(lambda: page.wait_for_timeout(50) or len(loads) > 1)
    expect(page.locator("#components")).to_contain_text("air")
    expect(page.locator("#components")).not_to_contain_text("2030-01-04")
    assert any("steps are abandoned" in text for text in headlines)


ENDING = """
import gridlink, pathlib, sys, time
from tests.support.viewer import GRID, put
def await_file(name):
    while not pathlib.Path(__file__).with_name(name).exists():
        time.sleep(0.05)
def work():
    await_file("begin")
    for day in range(2):
        put(link, day)
    await_file("end")
link = gridlink.join("air", grid=GRID)
"""
ENDS = {
    "raises": "with link:\n    work()\n    1 / 0",
    "is killed": "work()\nimport os\nos.kill(os.getpid(), 9)",
    "closes in finally": "try:\n    work()\n    1 / 0\nfinally:\n    link.close()",
    "fails after its close": "work()\nlink.close()\nawait_file('fail')\n1 / 0",
    "comes to its cut": "work()\nlink.checkpoint(2 * 86400)\nlink.close()",
}


def watch_to_its_end(run, page):
    visit(page, start_guest(run, "--stay", "--grid", "12x6")[1])
    (run.path / "begin").touch()
    expect(page.locator("#time")).to_contain_text("2030-01-02")


@pytest.mark.parametrize(
    ("end", "words"),
    [
        ("raises", "The run has failed: air rank 0 left on ZeroDivisionError"),
        ("is killed", "The run has failed: air rank 0 ended without a close"),
        ("closes in finally", "The run has failed: air rank 0 closed its link on an exception"),
        ("fails after its close", "All the models have closed their links"),
    ],
)
def test_a_crash_between_up_and_down_is_no_stop_or_finish(start_run, page, headlines, end, words):
    run = start_run(AIR)
    (run.path / "air.py").write_text(ENDING + ENDS[end])
    model = run.start([sys.executable, run.path / "air.py"])
    watch_to_its_end(run, page)
    for name in ("end", "fail"):
        (run.path / name).touch()
    assert model.wait()
    wait_until(lambda: run.status().ranks_of("air")[0].state in ("lost", "closed"))
    run.down()
    expect(page.locator("#age")).to_contain_text("As it was at")
    expect(page.locator("#headline")).to_contain_text(words)
    assert not [text for text in headlines if "finished" in text]


def supervised(start_run, page, end, *options):
    text = AIR.replace("ranks = 1", f'ranks = 1\ncommand = "{sys.executable} air.py"')
    run = start_run(f'run.end = "2030-01-09"{text}', up=False)
    (run.path / "air.py").write_text(ENDING + ENDS[end])
    supervisor = run.start(gridlink_command("run", run.file, "--dir", run.dir, *options))
    wait_until(lambda: any(run.dir.glob("exits/air/0.*")))
    watch_to_its_end(run, page)
    return run, supervisor


def test_a_model_that_fails_after_its_close_never_passes_for_finished(start_run, page, headlines):
    run, supervisor = supervised(start_run, page, "fails after its close", "--restarts", "0")
    (run.path / "end").touch()
    expect(page.locator("#headline")).to_contain_text("All the models have closed their links")
    (run.path / "fail").touch()
    assert supervisor.wait() == 1
    expect(page.locator("#headline")).to_contain_text("The run has failed: air rank 0")
    assert not [text for text in headlines if "finished" in text]


def test_a_job_that_ends_at_a_cut_has_not_finished_the_run(start_run, page, headlines):
    run, _ = supervised(start_run, page, "comes to its cut", "--for", "2d")
    (run.path / "end").touch()
    expect(page.locator("#headline")).to_contain_text("This job has come to its cut")
    assert not [text for text in headlines if "finished" in text]


def test_the_ranks_that_a_signalled_job_ends_have_not_crashed(start_run, page):
    _, supervisor = supervised(start_run, page, "raises")
    supervisor.signal(signal.SIGTERM)
    assert supervisor.wait() == 128 + signal.SIGTERM
    expect(page.locator("#headline")).to_contain_text("The run was stopped before")
