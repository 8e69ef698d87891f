"""A run that 0.3.0 stopped in the middle of its windows, and that gains keys when it resumes.

Never write the archive anew to make this pass. It is what `store` wrote under 0.3.0.
"""

import sys
import tempfile
import time

import numpy as np
import pytest

import gridlink
from tests.harness import Run, cli, gridlink_command
from tests.support import stored
from tests.support.meanings import band, holds, reduced, row, run_file

SOURCE, HALVES = band(0, 1, 2, 3, angle=[[90] * 3]), band(*np.arange(0, 3.1, 0.5))
GRIDS = {"mean": band(0, 1, 2, 3), "total": band(0, 1, 2, 3), "most": HALVES, "river": HALVES}
FIELDS = 'fields = { q = { units = "m3 s-1" }, u = {}, v = {}, x = {} }\n'
PAIR = 'vectors = [["u", "v"]]\n'
WINDOW = 8


def text(output=FIELDS, mean=""):
    return run_file(
        output,
        mean=reduced("mean", WINDOW) + 'fields = ["u", "v", "x"]\n' + mean,
        total=reduced("sum", WINDOW) + 'fields = ["x"]',
        most=reduced("max", WINDOW) + 'fields = ["x"]\nmethod = "conservative2"',
        river=reduced("mean", WINDOW) + 'fields = ["q", "x"]',
    )


def put(link, times):
    for t in times:
        x = row(*(10 if t % WINDOW < valid else None for valid in (2, 6, 8)))
        link.put("out", t, {"q": row(2, 4, 6), "u": row(1, 1, 1), "v": row(0, 0, 0), "x": x})


def store(archive):
    """The first reads make the plans. The second window is folded as far as its fourth put."""
    with tempfile.TemporaryDirectory() as scratch:
        run = Run(scratch, text()).up()
        with run.join("a", grid=SOURCE) as a, run.join("b", grid=GRIDS) as b:
            put(a, range(WINDOW + 5))
            for name in GRIDS:
                b.get(name, WINDOW)
            time.sleep(3)  # Folds wait until the broker is idle.
        run.down()
        stored.pack(run.dir, archive)


def resume(story, text):
    run = story(text, up=False)
    stored.unpack("totals_of_0.3.0.tar.gz", run.dir)
    run.up()
    a, b = run.link("a", grid=SOURCE), run.link("b", grid=GRIDS)
    put(a, range(WINDOW + 5, 2 * WINDOW))
    return b


def test_stored_totals_and_plans_give_right_results(story):
    b = resume(story, text())
    holds(b.get("total", 2 * WINDOW), "x", [20, 60, 80], 1)
    holds(b.get("most", 2 * WINDOW), "x", 10)
    holds(b.get("mean", 2 * WINDOW), "u", 1)
    with pytest.raises(gridlink.ConfigError, match="extensive = true"):
        b.get("river", 2 * WINDOW)


@pytest.mark.parametrize(("on_output", "on_input"), [(PAIR, ""), ("", PAIR), (PAIR, PAIR)])
def test_a_stored_run_may_gain_vectors_and_extensive(story, on_output, on_input):
    output = FIELDS.replace('"m3 s-1"', '"m3 s-1", extensive = true') + on_output
    b = resume(story, text(output, on_input))
    mean, river = b.get("mean", 2 * WINDOW), b.get("river", 2 * WINDOW)
    for name, value in {"u": 0, "v": 1, "x": 10}.items():
        holds(mean, name, value)
    holds(river, "q", [1, 1, 2, 2, 3, 3])
    holds(river, "x", 10)


def test_a_stored_run_may_gain_them_as_its_ranks_change(story):
    output = FIELDS.replace('"m3 s-1"', '"m3 s-1", extensive = true') + PAIR
    run = story(text(output).replace("a]\nranks = 1", "a]\nranks = 2"), up=False)
    stored.unpack("totals_of_0.3.0.tar.gz", run.dir)
    run.up()
    none = run.link("a", 1, grid=SOURCE, cells=np.zeros((1, 0), int))
    a, b = run.link("a", grid=SOURCE), run.link("b", grid=GRIDS)
    for t in range(WINDOW + 5, 2 * WINDOW):
        none.put("out", t, dict.fromkeys("quvx", np.zeros((1, 0))))
        put(a, [t])
    holds(b.get("mean", 2 * WINDOW), "v", 1)
    holds(b.get("river", 2 * WINDOW), "q", [1, 1, 2, 2, 3, 3])


def test_a_stored_run_may_not_lose_or_change_them(story):
    declared = FIELDS.replace('"m3 s-1"', '"m3 s-1", extensive = true') + PAIR
    run = story(text(declared))
    run.down()
    for edited in (declared.replace(PAIR, ""), declared.replace("true", "false")):
        run.file.write_text(text(edited))
        assert "holds a different run" in cli("up", run.file, "--dir", run.dir).stderr


def test_a_recording_does_not_go_on_with_budgets_of_another_kind(story, tmp_path):
    def record(output):
        run.file.write_text(run_file(output, one="budget = true"))
        assert cli("up", run.file, "--dir", run.dir).returncode == 0
        joins = (
            "import gridlink as g; g.join('b', grid={'one': g.Grid.rectilinear([0, 1], [0, 1])})"
        )
        command = gridlink_command("record", tmp_path / "r", "--", sys.executable, "-c", joins)
        recorder = run.start(command, rank=0)
        recorder.wait()
        run.down()
        return recorder.output

    run = story(run_file(FIELDS, one="budget = true"), up=False)
    assert "Error" not in record(FIELDS)
    assert "Record into another folder" in record(FIELDS + PAIR)


if __name__ == "__main__":
    store(sys.argv[1])
