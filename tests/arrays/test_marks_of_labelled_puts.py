"""What marks a missing value in a put's xarray, however tools have rounded it."""

import netCDF4
import numpy as np
import pytest
import xarray as xr

from gridlink import UsageError
from gridlink.grids.files.missing import is_marked
from tests.support.arrays.labelled import FIELD, GRID, RUN

f4, f8 = np.float32, np.float64
MARKED = [
    (f8(1e20), f8(1e20)),
    (f8(1e20), f4(1e20)),
    (f8(1e20), f8(f4(1e20))),
    (f8(f4(1e20)), f8(1e20)),
    (f8(f4(1e20)), f4(1e20)),
    (f8(-999.9), f4(-999.9)),
    (f4(1e20), f8(1e20)),
]
"""A value, and the attribute that marks it."""


def with_first(value, **attributes):
    field = FIELD.astype(type(value)).assign_attrs(attributes)
    field[0, 0] = value
    return field


@pytest.fixture
def first_values(start_run):
    def exchange(fields):
        run, found = start_run(RUN), []
        with run.join("a", grid=GRID) as a, run.join("b", grid=GRID) as b:
            for t, field in enumerate(fields):
                a.put("out", t, {"t": field})
                first, *others = b.get("in", t)["t"].ravel().tolist()
                assert others == [2, 3, 4]
                found.append(first)
        return found

    return exchange


@pytest.mark.parametrize("key", ["_FillValue", "missing_value"])
def test_a_mark_in_another_precision_or_in_text_is_missing(first_values, key):
    cases = [*MARKED, (f8(-999), "-999"), (np.int16(-999), "-999")]
    fields = [with_first(value, **{key: mark}) for value, mark in cases]
    assert first_values(fields) == [None] * len(cases)
    assert [field.values[0, 0] for field in fields] == [value for value, _ in cases]


def test_so_is_one_that_xarray_left_when_it_opened_the_file(first_values, tmp_path):
    fields = []
    for value, mark in MARKED:
        with_first(value).to_netcdf(path := tmp_path / f"{len(fields)}.nc")
        with netCDF4.Dataset(path, "a") as file:
            (variable,) = (each for each in file.variables.values() if each.ndim == 2)
            variable.setncattr("missing_value", mark)
            variable.delncattr("_FillValue")
        fields.append(xr.load_dataarray(path).T)
    assert first_values(fields) == [None] * len(fields)


def test_values_that_only_resemble_a_mark_stay(first_values):
    filled, unpacked = with_first(f8(0)), with_first(f8(f4(0.1)))
    filled.encoding = {"_FillValue": 0.0}
    unpacked.encoding = {"_FillValue": 0.1, "scale_factor": 2.0}
    near = with_first(f8(1.0000001e20), missing_value=f4(1e20))
    worded = with_first(np.int16(7), missing_value="none")
    assert first_values([filled, unpacked, near, worded]) == [0, f4(0.1), 1.0000001e20, 7]


def opened(folder, value, **attributes):
    with_first(value).to_netcdf(path := folder / f"{len([*folder.glob('*.nc')])}.nc")
    with netCDF4.Dataset(path, "a") as file:
        (variable,) = (each for each in file.variables.values() if each.ndim == 2)
        if "_FillValue" in variable.ncattrs():
            variable.delncattr("_FillValue")
        if scale := attributes.get("scale_factor"):
            variable[:] = np.where(FIELD == 1, value, FIELD / scale)
        variable.setncatts(attributes)
    return xr.load_dataarray(path)


@pytest.mark.parametrize("packing", [{}, {"scale_factor": 0.5}, {"scale_factor": f4(0.5)}])
def test_xarray_leaves_marks_in_text_and_in_packed_arrays_too(first_values, tmp_path, packing):
    cases = [(kind(-999), "-999") for kind in (f4, f8, np.int16, np.int32)]
    cases += [(f8(1e20), "1e20"), (f4(1e20), "1.e+20f"), *MARKED]
    fields = [opened(tmp_path, value, missing_value=mark, **packing) for value, mark in cases]
    assert first_values(fields) == [None] * len(cases)


def test_text_may_be_a_list_or_as_fortran_writes_it(first_values, tmp_path):
    cases = [(f4(1e20), "1.0D+20"), (f8(-888), "-999, -888"), (f8(5), "-999 -888")]
    fields = [opened(tmp_path, value, missing_value=mark) for value, mark in cases]
    assert first_values(fields) == [None, None, 5]


def test_an_integer_beside_its_exact_mark_is_data(first_values, tmp_path):
    field = opened(tmp_path, np.int32(100000000), missing_value=np.int32(99999999))
    assert first_values([field]) == [100000000]


def test_a_mark_too_small_for_the_arrays_type_hides_no_zero(first_values):
    assert first_values([with_first(f4(0), missing_value=1e-99)]) == [0]


def test_text_that_is_not_numbers_is_refused(first_values):
    with pytest.raises(UsageError, match='text "-999 or -99" as its missing_value'):
        first_values([with_first(f8(-99), missing_value="-999 or -99")])


def test_a_mark_beyond_32_bits_hides_no_zero_or_infinity(first_values, tmp_path):
    cases = [(f8(0), 1e-99), (f8(0), np.finfo(f8).tiny), (f8(np.inf), 1e100)]
    raw = [with_first(value, missing_value=mark) for value, mark in cases]
    cases += [(f4(0), 1e-99)]
    decoded = [opened(tmp_path, value, missing_value=mark) for value, mark in cases]
    assert first_values(raw + decoded) == [0, 0, np.inf] * 2 + [0]
    assert first_values([with_first(f8(0), missing_value=0.0)]) == [None]


def test_nor_in_a_file():
    marked = is_marked(np.array([0, 1e-99, 1]), {"missing_value": 1e-99}.get)
    assert marked.tolist() == [False, True, False]


LARGE = [99999999, -99999999, -999999999, 2**31 - 1, 1 - 2**31, 100000000, 123456789, 2**24 + 1]
BESIDE = [(100000001, 1e8), (99999998, 99999999), (2 - 2**31, 1 - 2**31), (123456700, 123456789)]
"""A true value, and a mark that it is close to."""


@pytest.mark.parametrize("kind", [np.int32, np.int64, f8])
def test_a_mark_in_32_bit_floats_finds_the_integer_that_it_was_rounded_from(
    first_values, tmp_path, kind
):
    cases = [*zip(LARGE, LARGE, strict=True), *BESIDE]
    cases = [(kind(value), f4(mark)) for value, mark in cases]
    fields = [with_first(value, missing_value=mark) for value, mark in cases]
    fields += [opened(tmp_path, value, missing_value=mark) for value, mark in cases]
    assert first_values(fields) == ([None] * len(LARGE) + [value for value, _ in BESIDE]) * 2
    marked = [is_marked(np.array([value]), {"missing_value": mark}.get) for value, mark in cases]
    assert [each.any() for each in marked] == [True] * len(LARGE) + [False] * len(BESIDE)


def test_so_it_does_in_a_packed_array(first_values, tmp_path):
    packing = {"missing_value": f4(99999999), "scale_factor": 0.5}
    fields = [opened(tmp_path, np.int32(value), **packing) for value in (99999999, 99999998)]
    assert first_values(fields) == [None, 99999998 / 2]


def test_unless_another_attribute_has_that_integer():
    marks = {"_FillValue": np.int32(-(2**31)), "missing_value": f4(-(2**31))}
    stored = np.array([-(2**31), 1 - 2**31], np.int32)
    assert is_marked(stored, marks.get).tolist() == [True, False]
