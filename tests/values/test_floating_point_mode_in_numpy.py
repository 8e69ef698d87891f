"""The steps that no kernel makes give the same bits in any floating-point mode too."""

import platform

import numpy as np
import pytest

from tests.support.stories import globe
from tests.support.values.floating_point import FLUSH_TO_ZERO, ROUND_UP, TINY, mode

FIELDS = '{ u = "m/s", v = "m/s", q = { units = "m3/s", extensive = true } }'
INPUTS = {
    "second": 'from = "a.o", fields = ["u"], method = "conservative2"',
    "vector": 'from = "a.o", fields = ["u", "v"], vectors = [["u", "v"]]',
    "total": 'from = "a.o", fields = ["q"]',
    "budget": 'from = "a.o", fields.u.units = "km/h", budget = true',
    "expression": 'from = "a.o", fields.x.expr = "u / 3 + v", delivery = "direct"',
    "merged": 'merge.a = { from = "a.o" }, merge.b = { from = "a.o", rest = true }',
}


@pytest.mark.skipif(platform.machine() != "x86_64", reason="it sets the mode in x86's way")
@pytest.mark.parametrize(("bits", "scale"), [(FLUSH_TO_ZERO, TINY), (ROUND_UP, 1.0)])
def test_values_fractions_and_budgets_have_the_same_bits(story, bits, scale):
    text = f"[components.a]\nranks = 1\noutputs.o = {{ every = 1, fields = {FIELDS} }}\n"
    text += "[components.b]\nranks = 1\n"
    run = story(text + "".join(f"inputs.{name} = {{ {keys} }}\n" for name, keys in INPUTS.items()))
    a, b = run.link("a", grid=globe(37, 19)), run.link("b", grid=globe(13, 11))
    random = np.random.default_rng(0)
    gaps = random.random((2, 19, 37)) < 0.2
    puts = [{n: np.ma.array(scale * random.random((19, 37)), mask=g) for n in "uvq"} for g in gaps]

    def exchange(t):
        a.put("o", t, puts[t % 2])
        frames = {name: b.get(name, t) for name in INPUTS}
        found = {
            (name, field): (frame[field].tobytes(), frame.fraction(field).tobytes())
            for name, frame in frames.items()
            for field in frame
        }
        return found | {"sums": np.array(frames["budget"].budget("u")).tobytes()}

    usual = [exchange(t) for t in range(4)]
    with mode(bits):
        changed = [exchange(t) for t in range(4, 8)]
    assert [key for k in range(4) for key in usual[k] if changed[k][key] != usual[k][key]] == []
