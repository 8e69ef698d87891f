"""A stand-in's later jobs keep the mask of its first, whatever files they are given."""

import numpy as np
import pytest

from tests.bindings.forced import DAY, run_file, saved
from tests.bindings.netcdf_files import dataset, grid_of
from tests.harness import gridlink_command
from tests.runs.test_edits import edit


def job(run, tmp_path, missing, until, *options):
    """`missing` is the number of missing cells in each of two records."""
    values = np.multiply.outer([1.0, 2.0], np.ones((2, 4)))
    for record, count in zip(values, missing, strict=True):
        record[0, :count] = np.nan
    paths = saved([dataset(values, days=[0, 1])], tmp_path)
    return run.start(gridlink_command("stand-in", "files", *paths, "--until", until, *options))


def second_day(link):
    link.get("in", 0, timeout=60)
    return link.get("in", DAY, timeout=60)["x"][0].tolist()


@pytest.mark.parametrize(("first", "then"), [((1, 1), (2, 2)), ((1, 1), (1, 2))])
def test_files_with_other_missing_cells_do_not_lock_it_out(first, then, start_run, tmp_path):
    run = start_run(run_file())
    with run.join("model", grid=grid_of(4)) as link:
        job(run, tmp_path, first, "0").result()
        job(run, tmp_path, then, "1d").result()
        assert second_day(link) == pytest.approx([None] * then[1] + [2] * (4 - then[1]))


def test_values_under_the_mask_are_refused_before_any_put_unless_it_is_kept(start_run, tmp_path):
    run = start_run(run_file())
    with run.join("model", grid=grid_of(4)) as link:
        job(run, tmp_path, (1, 1), "0").result()
        refused = job(run, tmp_path, (0, 0), "1d")
        assert refused.wait() == 1
        assert "--keep-mask" in refused.output
        assert [r.outputs for r in run.status().ranks if r.component == "files"] == [{"out": DAY}]
        job(run, tmp_path, (0, 0), "1d", "--keep-mask").result()
        assert second_day(link) == pytest.approx([None, 2, 2, 2])


def test_land_is_masked_though_another_missing_cell_moves(start_run, tmp_path):
    run = start_run(run_file())
    with run.join("model", grid=grid_of(4)) as link:
        job(run, tmp_path, (1, 2), "1d").result()
        assert link.coverage("in")[0].tolist() == pytest.approx([0, 1, 1, 1])


def test_land_is_masked_though_clouds_hide_much_of_the_sea(start_run, tmp_path):
    run = start_run(run_file())
    with run.join("model", grid=grid_of(4)) as link:
        job(run, tmp_path, (1, 4), "1d").result()
        assert link.coverage("in")[0].tolist() == pytest.approx([0, 1, 1, 1])


def test_a_further_file_is_not_put_under_the_mask_of_the_first(start_run, tmp_path):
    first, second = np.ones((2, 2, 4)), np.ones((2, 2, 4))
    first[:, 0, 0] = np.nan
    paths = saved([dataset(first, days=[0, 1]), dataset(second, days=[2, 3])], tmp_path)
    run = start_run(run_file())
    run.start(gridlink_command("stand-in", "files", paths[0])).result()
    refused = run.start(gridlink_command("stand-in", "files", *paths))
    assert refused.wait() == 1
    assert "--keep-mask" in refused.output


def test_a_field_that_an_edit_adds_takes_the_mask_and_says_so(start_run, tmp_path):
    def text(fields):
        return f"""
            components.files = {{ ranks = 1, outputs.out = {{ every = "1d", fields = {fields} }} }}
            components.model = {{ ranks = 1, inputs.in = "files.out" }}
        """

    values = np.ones((2, 2, 4))
    data = dataset(values, days=[0, 1])
    data["y"], data["x"] = data["x"].copy(), data["x"].copy()
    data["x"][:, 0, 0] = np.nan
    command = gridlink_command("stand-in", "files", *saved([data], tmp_path), "--until")
    run = start_run(text('["x"]'))
    run.start([*command, "0"]).result()
    run.down()
    assert "They are not put" in edit(run, text('["x", "y"]')).up().start([*command, "1d"]).result()


def test_a_field_is_not_taken_for_added_because_its_reader_was_renamed(start_run, tmp_path):
    run = start_run(run_file())
    with run.join("model", grid=grid_of(4)) as link:
        job(run, tmp_path, (1, 1), "0").result()
        link.get("in", 0, timeout=60)
    run.down()
    run = edit(run, run_file().replace("inputs.in", "inputs.other")).up()
    refused = job(run, tmp_path, (0, 0), "1d")
    assert refused.wait() == 1
    assert "--keep-mask" in refused.output
