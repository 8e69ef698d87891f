import netCDF4
import numpy as np
import pytest
from hypothesis import example, given, settings
from hypothesis import strategies as st

from gridlink import ConfigError, Frame
from gridlink.apps.archive.layout import Layout
from gridlink.apps.archive.target import Target
from gridlink.apps.choices import regular_grid
from gridlink.config.coupling import couplings
from gridlink.config.runfile import parse

FIELD = st.tuples(st.sampled_from(["float32", "float64"]), st.integers(0, 3), st.integers(0, 99))


def layout(fields, reduce, grid):
    run = parse(f"""
        [components.model]
        ranks = 1
        outputs.out = {{ every = 10, fields = {{ {fields} }} }}
        [components.archiver]
        ranks = 1
        inputs.in = {{ from = "model.out", reduce = "{reduce}" }}
    """)
    return Layout(run, Target(couplings(run.components)["archiver.in"], grid, lambda: grid))


@settings(deadline=None, max_examples=40)
@given(
    st.lists(FIELD, min_size=1, max_size=60),
    st.sampled_from(["mean", "instant"]),
    st.integers(1, 90),
    st.integers(1, 5),
)
@example([("float64", 0, 20)] * 20, "mean", 16, 1)  # A header much longer than the coordinates.
def test_the_library_reads_back_what_the_ranks_wrote(tmp_path_factory, specs, reduce, rows, ranks):
    grid, path = regular_grid(3, rows), tmp_path_factory.mktemp("layout") / "file.nc"
    text = ", ".join(
        f'f{n} = {{ dtype = "{dtype}", levels = {levels}, long_name = "é{"x" * letters}" }}'
        for n, (dtype, levels, letters) in enumerate(specs)
    )
    fields = {}
    for n, (dtype, levels, _) in enumerate(specs):
        values = np.random.default_rng(n).random((levels, grid.size) if levels else grid.size)
        fields[f"f{n}"] = np.ma.masked_array(values.astype(dtype), values < 0.2)
    with path.open("wb") as file:
        for rank in reversed(range(ranks)):
            cells = range(grid.size * rank // ranks, grid.size * (rank + 1) // ranks)
            own = {name: field[..., cells.start : cells.stop] for name, field in fields.items()}
            frame = Frame(40, (30, 40), own, lambda name, own=own: 0.5 * ~own[name].mask)
            made = layout(text, reduce, grid)
            for offset, content in [*made.opening(cells), *made.extents(20, 40, frame, cells)]:
                file.seek(offset)
                file.write(content)
    with netCDF4.Dataset(path) as found:
        assert found["time"][:].tolist() == [30]
        assert found["lon"][:].tolist() == [60, 180, 300]
        for name, field in fields.items():
            assert found[name][:].ravel().tolist() == field.ravel().tolist()
            np.testing.assert_array_equal(
                found[f"{name}_fraction"][:].ravel(), ~field.mask.ravel() / 2
            )


@pytest.mark.parametrize(
    ("fields", "message"),
    [("lat = {}", "for a coordinate"), ("deep = { levels = 10000 }", "over the 4 GiB")],
)
def test_a_field_that_the_format_cannot_hold_is_refused(fields, message):
    with pytest.raises(ConfigError, match=message):
        layout(fields, "mean", regular_grid(360, 180))
