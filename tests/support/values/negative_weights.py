"""A map with negative weights, and reads through it across an edit."""

import netCDF4
import numpy as np
import pytest

from gridlink import ConfigError
from gridlink.regrid.export import write_map
from tests.harness import cli
from tests.support.meanings import run_file
from tests.support.plan.maps import second_order
from tests.support.stories import globe


def make_map(path, source, target, change, method="Higher-order Patch"):
    write_map(path, "conservative", source.cells(), target.cells(), 1)
    with netCDF4.Dataset(path, "a") as file:
        file.map_method, file["S"][:] = method, change(file["S"][:])
        matrix = np.zeros((target.size, source.size))
        matrix[file["row"][:] - 1, file["col"][:] - 1] = file["S"][:]
    return f'weights = "{path}"\n', matrix


def read_across_the_edit(story, tmp_path):
    """What two ranks read after the edit. Only the first lies beside the invalid source."""
    by_map = f'weights = "{second_order(tmp_path)[0]}"'
    run = story(run_file('fields = ["x"]', one=by_map).replace("ranks = 1", "ranks = 2"))
    x, halves = np.ma.masked_equal(np.arange(8.0), 1), np.arange(16).reshape(2, 8)

    def links(rank):
        a = run.link("a", rank, grid=globe(8, 1), cells=np.arange(4) + 4 * rank)
        return a, run.link("b", rank, grid={"one": globe(16, 1)}, cells={"one": halves[rank]})

    (west, stopped), (east, other) = links(0), links(1)
    west.put("out", 0, {"x": x[:4]}), east.put("out", 0, {"x": x[4:]})
    for link in other, stopped:
        with pytest.raises(ConfigError, match="would not conserve"):
            link.get("one", 0)
    west.close(), east.close(), stopped.close(), other.close(), run.down()
    run.file.write_text(run.file.read_text().replace(by_map, 'method = "conservative2"'))
    done = cli("up", run.file, "--dir", run.dir)
    assert done.returncode == 0, done.stderr
    return [reader.get("one", 0)["x"] for _, reader in (links(0), links(1))]
