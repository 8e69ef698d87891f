"""The demo's checks are right by hand, and each kind of error fails them."""

import numpy as np
import pytest

from gridlink.apps.demo import synthetic
from gridlink.apps.demo.answers import BoundedAnswer, ExactAnswer
from gridlink.apps.demo.lattice import Lattice, regrid
from gridlink.apps.demo.synthetic import CLOCK, Fields
from gridlink.apps.demo.world import LatticeDomain

SCALES = {"sst": 285.0, "dust": 4e-11, CLOCK: 1.0}
DOMAIN = LatticeDomain(Lattice(12, 24), land=True)
CELLS = np.arange(12 * 24)
SEA = DOMAIN.exists(CELLS)
A_SEA_CELL, A_LAND_CELL = np.flatnonzero(SEA)[40], np.flatnonzero(~SEA)[3]


class Copy(dict):
    """A frame that holds the mean of some steps on the producer's own grid."""

    def __init__(self, steps):
        fields = Fields(SCALES, DOMAIN.patterns(CELLS))
        puts = [{name: a.copy() for name, a in fields.fill(step).items()} for step in steps]
        for name in SCALES:
            self[name] = np.ma.array(np.mean([put[name] for put in puts], axis=0), mask=~SEA)
        self.window = (steps[0] * 1800, steps[-1] * 1800)
        self.share = SEA * 1.0

    def fraction(self, name):
        return self.share


@pytest.fixture(params=["exact", "bounded"])
def answer(request):
    if request.param == "exact":
        return ExactAnswer(SCALES, DOMAIN.patterns(CELLS), SEA * 1.0)
    return BoundedAnswer(SCALES, DOMAIN.extremes, ~SEA)


@pytest.mark.parametrize("steps", [range(1), range(7, 8), range(1, 49)])
def test_a_right_frame_passes(answer, steps):
    assert answer.wrong_values(Copy(steps), steps) == 0


@pytest.mark.parametrize("field", ["dust", CLOCK])
@pytest.mark.parametrize("factor", [1 + 1e-10, np.nan])
def test_one_wrong_value_is_counted(answer, field, factor):
    frame = Copy(range(3, 4))
    frame[field].data[A_SEA_CELL] *= factor
    assert answer.wrong_values(frame, range(3, 4)) == 1


@pytest.mark.parametrize("cell", [A_SEA_CELL, A_LAND_CELL])
def test_a_cell_wrongly_missing_or_present_is_counted(answer, cell):
    frame = Copy(range(3, 4))
    frame["dust"].mask[cell] ^= True
    assert answer.wrong_values(frame, range(3, 4)) == 1


def test_the_same_hour_of_another_day_is_wrong_everywhere():
    answer = ExactAnswer(SCALES, DOMAIN.patterns(CELLS), SEA * 1.0)
    stale = Copy(range(3, 4))
    stale.window = (51 * 1800, 51 * 1800)
    assert answer.wrong_values(stale, range(51, 52)) == SEA.sum() * len(SCALES)


def test_a_wrong_window_fails_the_whole_frame(answer):
    frame = Copy(range(3, 4))
    frame.window = (0, 0)
    assert answer.wrong_values(frame, range(3, 4)) == answer.size


def test_a_wrong_fraction_is_counted():
    frame = Copy(range(1))
    frame.share[A_SEA_CELL] = 0.999
    assert ExactAnswer(SCALES, DOMAIN.patterns(CELLS), SEA * 1.0).wrong_values(frame, range(1)) == 1


def test_fields_that_agree_but_leave_the_sources_range_are_wrong():
    frame = Copy(range(1))
    for name in ("sst", "dust"):
        frame[name].data[A_SEA_CELL] *= 1.2
    assert BoundedAnswer(SCALES, DOMAIN.extremes, ~SEA).wrong_values(frame, range(1)) == 2


def test_three_bands_onto_two_weigh_by_the_sine_of_latitude():
    values = np.array([[10.0, 20.0, 50.0]])

    def sample(row, _):
        return values[:, row], row != 2

    means, fraction = regrid(Lattice(3, 1), sample, Lattice(2, 1), np.arange(2))
    assert means[0] == pytest.approx([15, 20])
    assert fraction == pytest.approx([1, 0.5])


def test_the_reference_conserves_between_grids_that_do_not_nest():
    source, target = LatticeDomain(Lattice(27, 36), land=True), LatticeDomain(Lattice(7, 15))
    there, here = np.arange(27 * 36), np.arange(7 * 15)

    def sample(row, column):
        cells = row * 36 + column
        return source.patterns(cells), source.exists(cells)

    means, fraction = regrid(source.lattice, sample, target.lattice, here)
    sent = synthetic.state(source.patterns(there), range(1)) * source.exists(there)
    received = synthetic.state(means, range(1)) * fraction
    assert received @ target.area(here) == pytest.approx(sent @ source.area(there), rel=1e-14)
    assert target.area(here).sum() == pytest.approx(4 * np.pi)
