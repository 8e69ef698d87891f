"""Strays, their spreading, and totals that arrive as fluxes, on many shards."""

import numpy as np
import pytest

from gridlink.config.spec import EARTH_RADIUS, Conversion, FieldSpec, ReadField
from gridlink.errors import ConfigError
from gridlink.grids.grid import Grid
from gridlink.plan.rivers import surroundings
from gridlink.regrid import strays
from tests.support.plan.exchange import Exchange, couple, dealt, globe, tripolar
from tests.support.plan.fields import continents, smooth

AS_FLUX = ReadField(source="f", conversion=Conversion("m3 s-1 sr-1", 1, 0, True))
SEAS = {
    "fine": globe(240, 120, continents(globe(240, 120))),
    "tripolar": tripolar(continents(tripolar())),
    "lakes": globe(90, 45, np.random.default_rng(0).random((45, 90)) < 0.01),
    "regional": Grid.rectilinear(np.linspace(-20, 40, 61), np.linspace(30, 80, 51)),
}


def rivers(**settings):
    return couple(
        {"f": FieldSpec(extensive=True)}, reads={"f": AS_FLUX}, strays="nearest", **settings
    )


def flux(coupling, land, sea, put, shards=1):
    exchange = Exchange(coupling, land, sea, dealt(land, shards), dealt(sea, shards), (1, 1))
    return np.ma.filled(exchange.read({"f": put})["f"][0], 0).ravel()


@pytest.mark.parametrize("settings", [{}, {"spread": 7e5}], ids=["strays", "spread"])
@pytest.mark.parametrize("sea", SEAS.values(), ids=SEAS)
def test_the_total_arrives_as_a_flux_with_the_same_bits_on_any_split(sea, settings):
    land = globe(100, 50, ~continents(globe(100, 50)))
    whole, split = (flux(rivers(**settings), land, sea, smooth(land), n) for n in (1, 11))
    assert whole.tobytes() == split.tobytes()
    area = sea.cells().area() * ~sea.cells().repeats()
    assert whole @ area == pytest.approx(smooth(land)[land.mask.ravel()].sum(), rel=1e-12)


def test_a_mouth_that_lies_in_the_sea_is_spread_too():
    sea = globe(90, 45)
    put = np.zeros(sea.size)
    put[mouth := 30 * 90] = 5
    points, area = sea.cells().points(), sea.cells().area()
    plume = points @ points[mouth] >= np.cos(1e6 / EARTH_RADIUS)
    got = flux(rivers(spread=1e6), sea, sea, put, 3)
    np.testing.assert_allclose(got, 5 * plume / area[plume].sum(), rtol=1e-12)


def test_a_shard_learns_of_few_cells_beyond_its_own(monkeypatch):
    learnt, with_cells = [], surroundings.with_cells

    def noting(coupling, targets, others):
        learnt.append(sum(map(len, others)))
        return with_cells(coupling, targets, others)

    monkeypatch.setattr(surroundings, "with_cells", noting)
    land, sea = globe(360, 180), globe(720, 360)
    flux(rivers(), land, sea, smooth(land), 3)
    assert 0 < max(learnt) < sea.size / 10


def test_a_spread_that_would_exhaust_memory_is_refused(monkeypatch):
    monkeypatch.setattr(strays, "_MOST_SPREAD", 10_000)
    with pytest.raises(ConfigError, match="spread less far"):
        flux(rivers(spread=5e6), globe(40, 20), globe(40, 20), np.ones(800))
