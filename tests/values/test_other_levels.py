"""An input's `levels`: each source column of each put is taken to them, before means and maps."""

import numpy as np
import pytest

from gridlink import ConfigError
from gridlink.config.coupling import couplings
from gridlink.config.description import describe
from gridlink.config.runfile import parse
from tests.support.plan.exchange import Exchange, bits, dealt, globe
from tests.support.values.columns import averaged, interpolated, mean

GRID = globe(30, 20)
FIELDS = """
fields.t = { units = "K", levels = 7, dtype = "DTYPE" }
fields.z = { units = "m", levels = 7, dtype = "DTYPE" }
fields.edge = { units = "m", levels = 8, dtype = "DTYPE" }
"""
WANTED, BOUNDS = [35, -5, 0, 61.5, 10, 500], [90, 55.5, 20, 0, -30, -40]


def text(read, fields=FIELDS, dtype="float64", command=""):
    return f"""
[components.a]
ranks = 1
[components.a.outputs.out]
every = 1
{fields.replace("DTYPE", dtype)}
[components.b]
ranks = 1
command = "{command}"
[components.b.inputs.in]
from = "a.out"
{read}
"""


def exchange(*arguments, target=GRID, split=1, **keys):
    coupling = couplings(parse(text(*arguments, **keys)).components)["b.in"]
    return Exchange(coupling, GRID, target, dealt(GRID, split, 1), dealt(target, split, 2))


def columns(seed, dtype="float64"):
    """They run either way, and have gaps, sea floors, empty layers and a few that make no sense."""
    random, size = np.random.default_rng(seed), GRID.size
    z = np.cumsum(random.integers(1, 4, (7, size)) * 5.0, 0) - 10
    edge = np.cumsum(random.integers(0, 4, (8, size)) * random.choice([5, 4.3], size), 0) - 10
    t = np.ma.masked_array(random.normal(280, 9, (7, size)), random.random((7, size)) < 0.1)
    t[np.arange(7)[:, None] >= random.integers(0, 14, size)] = np.ma.masked
    found = {"t": t, "z": np.ma.masked_array(z), "edge": np.ma.masked_array(edge)}
    for name, each in found.items():
        each[:, ::3] = each[::-1, ::3].copy()
        if name != "t":
            each[3, 5], each[2, 7], each[4, 8], each[-1, 10] = np.ma.masked, np.nan, 999, np.inf
    return {name: each.astype(dtype) for name, each in found.items()}


def agrees(got, values, fractions, tolerance=1e-13):
    np.testing.assert_allclose(got[0].filled(np.nan), values, rtol=tolerance)
    np.testing.assert_allclose(got[1], fractions, atol=1e-14)


@pytest.mark.parametrize("dtype", ["float64", "float32"])
@pytest.mark.parametrize("extend", [False, True])
@pytest.mark.parametrize("steps", [1, 3])
def test_levels_and_layers_are_those_of_each_column_of_each_put(dtype, extend, steps):
    more = f"extend = {str(extend).lower()}"
    read = f"""every = {steps}
reduce = "{"mean" if steps > 1 else "instant"}"
fields.a = {{ from = "t", levels = {{ values = {WANTED}, along = "z", {more} }} }}
fields.b = {{ from = "t", levels = {{ bounds = {BOUNDS}, along = "edge", {more} }} }}
fields.t = {{}}"""
    puts, tolerance = [columns(seed, dtype) for seed in range(steps)], np.finfo(dtype).eps * 8
    got = exchange(read, dtype=dtype).read(*puts)
    levels = np.array([interpolated(put["t"], put["z"], WANTED, extend) for put in puts])
    agrees(got["a"], *mean(levels, np.isfinite(levels) * 1.0), tolerance)
    layers = [averaged(put["t"], put["edge"], BOUNDS, extend) for put in puts]
    agrees(got["b"], *mean(*np.stack(layers, 1)), tolerance)
    own = np.array([put["t"].astype(float).filled(np.nan) for put in puts])
    agrees(got["t"], *mean(own, np.isfinite(own) * 1.0), tolerance)
    assert got["a"][0].mask[:, [5, 7, 8, 10]].all() and not got["a"][0].mask.all()


@pytest.mark.parametrize("method", ["conservative", "conservative2", "bilinear", "patch"])
def test_the_bits_depend_on_no_split_and_no_path(method):
    read = f"""method = "{method}"
fields.a = {{ from = "t", levels = {{ values = {WANTED}, along = "z" }} }}
fields.b = {{ from = "t", levels = {{ bounds = {BOUNDS}, along = "edge" }} }}"""
    put, target = columns(0), globe(7, 5)
    alone = bits(exchange(read, target=target).read(put))
    for path in "best", "bundled", "alone":
        assert bits(exchange(read, target=target, split=5).read(put, path=path)) == alone


def test_layers_keep_the_integral_and_their_budget_says_so():
    read = """normalize = "cell"
budget = true
fields.t.levels = { bounds = [-10, 30, 200], along = "edge" }"""
    put, target = columns(1), globe(7, 5)
    put["edge"][:, [5, 7, 8, 10]] = 0
    pair = exchange(read, target=target)
    (frame,), area = pair.frames(put).values(), target.area.ravel()[pair.b.cells[0]]
    sent = (put["t"] * abs(np.diff(put["edge"], axis=0)) * GRID.area.ravel()).sum()
    thickness = np.array([40, 170])
    assert thickness @ frame["t"].filled(0) @ area == pytest.approx(sent, rel=1e-13)
    np.testing.assert_allclose([thickness @ each for each in frame.budget("t")], sent, rtol=1e-13)


def test_a_constant_stays_that_constant_and_a_whole_layer_has_a_fraction_of_one():
    put = columns(2) | {"t": np.full((7, GRID.size), 0.1)}
    put["edge"] = np.cumsum(np.random.default_rng(0).random((8, GRID.size)) + 1, 0) - 2
    read = 'fields.t.levels = { bounds = [0.1, 3.3, 5.9], along = "edge" }'
    values, fractions = exchange(read).read(put)["t"]
    assert (values == 0.1).all() and (fractions == 1).all()


@pytest.mark.parametrize(
    ("declared", "wanted", "right"),
    [
        ('values = [5, 15, 30], units = "m"', 'values = [0.03, 0.01], units = "km"', [4, 1.5]),
        ('values = [70000, 85000, 92500], units = "Pa"', 'values = [925], units = "hPa"', [4]),
        ('values = [5, 15, 30], positive = "down"', 'values = [-15], positive = "up"', [2]),
        ('values = [280, 273.15, 260], units = "K"', 'values = [0], units = "degC"', [2]),
        ('bounds = [0, 10, 20, 40], units = "m"', "bounds = [0, 40]", [2.75]),
        ("bounds = [0, 10, 20, 40]", "values = [10, 31]", [1.5, np.nan]),
    ],
)
def test_declared_levels_are_converted_and_one_that_is_met_is_taken_alone(declared, wanted, right):
    put = {"t": np.array([[1.0], [2], [4]]).repeat(GRID.size, 1)}
    pair = exchange(f"fields.t.levels = {{ {wanted} }}", f"fields.t.levels = {{ {declared} }}")
    np.testing.assert_array_equal(pair.read(put)["t"][0].filled(np.nan)[:, 0], right)


def test_a_level_lies_on_its_own_float32():
    put = columns(0, "float32") | {"t": np.ma.masked_all((7, GRID.size), np.float32)}
    put["z"][:], put["t"][-1] = np.linspace(0.1, 0.7, 7)[:, None], 5
    read = 'fields.t.levels = { values = [0.7], along = "z" }'
    assert (exchange(read, dtype="float32").read(put)["t"][0].filled(0) == 5).all()


@pytest.mark.parametrize("floor", [0.3, 0.7], ids=["rounded up", "rounded down"])
@pytest.mark.parametrize("order", [1, -1])
def test_a_layer_ends_at_its_own_float32(floor, order):
    t, edge = np.ma.masked_all((7, GRID.size), np.float32), np.array([0, floor, *range(1, 7)])
    t[0] = 5
    put = columns(0, "float32") | {"t": t[::order]}
    put["edge"][:] = edge[::order, None]
    read = f'fields.t.levels = {{ bounds = [0, {floor}, 2], along = "edge" }}'
    values, fractions = exchange(read, dtype="float32").read(put)["t"]
    assert (values[0].filled(0) == 5).all() and (fractions[0] == 1).all()
    assert np.ma.getmaskarray(values[1]).all()


def test_a_vectors_layers_count_only_where_both_components_are_valid():
    fields = FIELDS + 'fields.v = { units = "K", levels = 7 }\nvectors = [["t", "v"]]'
    layers = f'levels = {{ bounds = {BOUNDS}, along = "edge" }}'
    read = f"""fields.t = {{}}
fields.v = {{}}
fields.x = {{ from = "t", {layers} }}
fields.y = {{ from = "v", {layers} }}"""
    put = columns(3) | {"v": columns(4)["t"]}
    got = exchange(read, fields).read(put)
    for name, source in ("x", "t"), ("y", "v"):
        both = np.ma.masked_array(put[source], put["t"].mask | put["v"].mask)
        agrees(got[name], *averaged(both, put["edge"], BOUNDS))


MORE = """
fields.flat = "1"
fields.cover = { units = "1", levels = 7 }
fields.bare = { levels = 7 }
fields.mass = { units = "kg", levels = 7, extensive = true }
fields.wind = { units = "degree", levels = 7, standard_name = "wind_from_direction" }
fields.fixed = { levels = { values = [1, 2], units = "m" } }
fields.u = { levels = 7 }
fields.v = { levels = 7 }
vectors = [["u", "v"]]
"""
Z = 'levels = { values = [1], along = "z" }'


@pytest.mark.parametrize(
    ("read", "words"),
    [
        ("fields.t.levels = 3", "must say which levels are wanted"),
        ('fields.t.levels = { along = "z" }', '"values" is missing'),
        ('fields.t.levels = { values = [1], bounds = [0, 2], along = "z" }', "Remove one of them"),
        ('fields.t.levels = { values = [1, 1], along = "z" }', "must all differ"),
        ('fields.t.levels = { values = [nan], along = "z" }', "finite numbers"),
        ('fields.t.levels = { bounds = [1], along = "edge" }', "both ends of each layer"),
        ('fields.t.levels = { bounds = [1, 3, 2], along = "edge" }', "all rise or all fall"),
        ("fields.t.levels = { values = [1] }", "nothing says where the levels"),
        ("fields.fixed.levels = { bounds = [1, 2] }", "give the output's `levels` their bounds"),
        ('fields.t.levels = { values = [1], along = "zz" }', 'has no field "zz"'),
        ('fields.t.levels = { values = [1], along = "edge" }', "must give the 7 levels"),
        ('fields.t.levels = { bounds = [1, 2], along = "z" }', "must give the 8 edges"),
        ('fields.t.levels = { values = [1], along = "z", units = "hPa" }', "cannot be converted"),
        ('fields.t.levels = { values = [1], along = "bare", units = "m" }', "gives no units"),
        (f"fields.flat = {{ {Z} }}", "has no levels"),
        (f"fields.mass = {{ {Z} }}", "is extensive"),
        (f"fields.wind = {{ {Z} }}", "is a direction"),
        (f'fields.t = {{ {Z}, weight_by = "cover" }}', "`levels` and `weight_by`"),
        (f'fields.x = {{ {Z}, expr = "2 * t" }}', "cannot be combined with expr"),
        (f"fields.u = {{ {Z} }}\nfields.v = {{}}", "need the same `levels`"),
        (f'budget = "cover"\nfields.t = {{ {Z} }}', "is not on the `levels`"),
        ('reduce = "max"\nfields.t.levels = { bounds = [1, 2], along = "edge" }', "for a max"),
    ],
)
def test_what_has_no_meaning_is_refused(read, words):
    with pytest.raises(ConfigError, match=r"run\.toml:\d+: components\.b\.inputs\.in") as refused:
        parse(text(read, FIELDS + MORE))
    assert words in str(refused.value)


def test_declared_bounds_must_enclose_their_values():
    with pytest.raises(ConfigError, match="each value lie between two"):
        parse(text("", "fields.t.levels = { values = [5, 25], bounds = [0, 10, 20] }"))


def test_only_an_archiver_needs_its_levels_in_order():
    read = f'fields.t.levels = {{ values = {WANTED}, along = "z", extend = true }}'
    assert "interpolated to 6 levels from 35 to 500 m along z, extended" in describe(
        parse(text(read))
    )
    with pytest.raises(ConfigError, match="all rise or all fall"):
        parse(text(read, command="gridlink archive"))
