"""A row of centres on a pole costs a search no more than any other row."""

import numpy as np
import pytest
from scipy import spatial

from gridlink import Grid
from gridlink.regrid.weights import weights

COLUMNS = 720


def cap(rows):
    lon, lat = np.arange(COLUMNS) / 2, 90 - np.arange(rows)[::-1] / 2
    edges = np.append(lon - 0.25, 359.75), np.minimum(np.append(lat - 0.25, 90.25), 90)
    return Grid.rectilinear(*edges, centres=(lon, lat))


@pytest.mark.parametrize("method", ["nearest", "distance"])
def test_each_cell_finds_itself_among_few_answers(method, monkeypatch):
    answers = []

    class Counting(spatial.KDTree):
        def query(self, points, count):
            answers.append(len(points) * count)
            return super().query(points, count)

    monkeypatch.setattr(spatial, "KDTree", Counting)
    rows = weights(method, cap(4).cells(), cap(2).cells())
    assert rows.sources.tolist() == list(range(2 * COLUMNS, 4 * COLUMNS))
    assert 0 < sum(answers) < 40 * COLUMNS
