"""A merge has the bits of its formula, applied to its parts as they are read one by one."""

import numpy as np
import pytest

from tests.support.meanings import band

LEVELS = {"a": 0, "deep": 3, "b": 0, "c": 0, "deeper": 3, "shallow": 2, "d": 0}
NARROW = {"sea": {"b", "c", "deep"}, "ice": {"c", "d", "deep"}}
GRIDS = {"sea": band(*range(13)), "ice": band(*range(4, 17))}
AIR = band(*np.arange(0, 19, 2.5), 20)


def run_file(normalize):
    lines = []
    for part, narrow in NARROW.items():
        lines += [f"[components.{part}]", "ranks = 1", "outputs.out.every = 1"]
        for name in LEVELS if part == "sea" else reversed(LEVELS):
            keys = f'dtype = "float{32 if name in narrow else 64}", levels = {LEVELS[name]}'
            lines += [f"outputs.out.fields.{name} = {{ {keys} }}"]
    lines += ["[components.air]", "ranks = 1", f'inputs.both.normalize = "{normalize}"']
    for part in NARROW:
        lines += [f'inputs.both.merge.{part} = "{part}.out"']
        lines += [f'inputs.{part} = {{ from = "{part}.out", normalize = "{normalize}" }}']
    return "\n".join(lines)


def fields(values, masks, masked):
    """Every second field shares a mask, so those that are alike are not neighbours."""
    shared, found = masks.random((1, 12)) < 0.5, {}
    for k, (name, levels) in enumerate(LEVELS.items()):
        shape = (levels, 1, 12) if levels else (1, 12)
        invalid = masks.random(shape) < 0.5 if k % 2 else np.broadcast_to(shared, shape)
        found[name] = np.ma.MaskedArray(values.normal(size=shape), invalid & (name in masked))
    return found


@pytest.mark.parametrize("normalize", ["covered", "cell"])
def test_levels_dtypes_and_masks_that_come_stay_change_and_go(story, normalize):
    run = story(run_file(normalize))
    air = run.link("air", grid=AIR)
    links = {part: run.link(part, grid=grid) for part, grid in GRIDS.items()}
    values, kept = np.random.default_rng(0), []
    steps = [(0, ()), (0, ()), (1, LEVELS), (1, LEVELS), (2, LEVELS), (2, ("a", "deep")), (0, ())]
    for t, (seed, masked) in enumerate(steps):
        for k, link in enumerate(links.values()):
            link.put("out", t, fields(values, np.random.default_rng([seed, k]), masked))
        kept.append((air.get("both", t), [air.get(part, t) for part in links]))
    for merged, parts in kept:
        for name in LEVELS:
            shares = [part.fraction(name) for part in parts]
            given = [part[name].filled(0).astype(float) for part in parts]
            if normalize == "cell":
                wanted = np.ma.MaskedArray(sum(given), sum(shares) == 0)
            else:
                wanted = np.ma.divide(sum(map(np.multiply, given, shares)), sum(shares))
                valid = np.ma.array([part[name].astype(float) for part in parts])
                wanted = np.ma.minimum(np.ma.maximum(wanted, valid.min(0)), valid.max(0))
            wanted = wanted.astype("f4" if name in NARROW["sea"] & NARROW["ice"] else "f8")
            np.testing.assert_array_equal(merged[name].data, wanted.filled(np.nan), strict=True)
            np.testing.assert_array_equal(merged[name].mask, np.ma.getmaskarray(wanted))
            np.testing.assert_array_equal(merged.fraction(name), sum(shares))
