"""Hypothesis strategies for couplings, and for ways to split their grids."""

import numpy as np
from hypothesis import strategies as st
from msgspec import structs

from gridlink.config.spec import FieldSpec, ReadField
from gridlink.grids.grid import Grid
from tests.support.plan.exchange import Exchange, couple, dealt

FIELDS = {
    "plain": FieldSpec(),
    "holes": FieldSpec(),
    "single": FieldSpec(dtype="float32"),
    "deep": FieldSpec(levels=3),
    "unread": FieldSpec(dtype="float32", levels=2),
}
READS = {f"my_{name}": ReadField(source=name) for name in FIELDS if name != "unread"}


def random_grid(random, whole):
    """Edges on whole degrees, so that the two grids share some and slivers cannot arise."""

    def edges(low, high, most):
        inner = random.choice(np.arange(low + 1, high), random.integers(0, most), replace=False)
        return np.sort([low, *inner, high]).astype(float)

    west = random.integers(-360, 360)
    lon = edges(west, west + (360 if whole else random.integers(30, 300)), 24)
    lat = (
        edges(-90, 90, 14) if whole else edges(random.integers(-90, 0), random.integers(20, 90), 14)
    )
    lat = lat[:: random.choice([1, -1])]
    mask = random.random((len(lat) - 1, len(lon) - 1)) < random.choice([0.6, 1])
    return Grid.rectilinear(lon, lat, mask)


def random_put(random, grid):
    put = {}
    for name, spec in FIELDS.items():
        shape = (spec.levels, grid.size) if spec.levels else (grid.size,)
        values = random.uniform(1, 2, shape).astype(spec.dtype)
        invalid = random.random(shape) < (0 if name == "plain" else random.choice([0, 0.02, 0.5]))
        values[invalid | ~grid.mask.ravel()] = np.nan
        put[name] = values if name == "plain" else np.ma.MaskedArray(values, invalid)
    return put


@st.composite
def cases(draw, whole=None):
    random = np.random.default_rng(draw(st.integers(0, 2**32)))
    reduce = draw(st.sampled_from(["instant", "instant", "mean", "sum", "min", "max"]))
    steps = 1 if reduce == "instant" else draw(st.integers(1, 4))
    normalize = draw(st.sampled_from(["covered", "cell"]))
    source, target = (random_grid(random, whole or draw(st.booleans())) for _ in range(2))
    coupling = couple(FIELDS, READS, steps, reduce=reduce, normalize=normalize)
    return coupling, source, target, [random_put(random, source) for _ in range(steps)]


@st.composite
def splits(draw):
    ranks, seeds = st.integers(1, 7), st.none() | st.integers(0, 999)
    delivery = draw(st.sampled_from(["auto", "direct", "bundled"]))
    sides = [(draw(ranks), draw(seeds)) for _ in range(2)]
    shards = draw(ranks), draw(ranks)

    def split(coupling, source, target):
        coupling = structs.replace(
            coupling, input=structs.replace(coupling.input, delivery=delivery)
        )
        cells = dealt(source, *sides[0]), dealt(target, *sides[1])
        return Exchange(coupling, source, target, *cells, shards)

    return split
