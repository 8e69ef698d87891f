"""A Fortran model puts and gets the memory and the grid that it named, or is refused."""

import subprocess

import pytest

from gridlink import Grid
from tests.support.compiling import build, config, need

COMPONENTS = """
[components.model]
ranks = 1
outputs.out = { every = 1, fields = ["x"] }
inputs.in = "model.out"
"""
DOMAINS = """
[components.air]
ranks = 1
outputs.out = { every = 1, fields = ["x"] }
[components.both]
ranks = 1
inputs.t = { from = "air.out", grid = "t" }
inputs.u = { from = "air.out", grid = "u" }
[components.staggered]
ranks = 1
inputs.u = { from = "air.out", grid = "u" }
"""
SPARE = """
[components.model]
ranks = 8
outputs.out = { every = 1, fields = ["x"] }
[components.gases]
ranks = 1
outputs.out = { every = 1, scalars = true, fields = ["co2"] }
inputs.in = "gases.out"
"""
SST = " ".join(f"{280 + n}." for n in range(1, 9))
REFUSED = "is a component of an array of a derived type"


def printed(run, source, folder, *flags):
    output = run.start([build(source, folder, *flags)]).result()
    return dict(line.split(": ", 1) for line in output.splitlines())


@pytest.mark.parametrize("level", ["-O0", "-O2"])
def test_a_component_of_a_derived_type_arrives_or_is_refused(level, start_run, tmp_path):
    said = printed(start_run(COMPONENTS), "components.f90", tmp_path, level)
    for way in ("section of a pointer", "section of another's pointer", "component"):
        assert said[way] == SST or f'field "x" {REFUSED}' in said[way], way
    assert REFUSED in said["valid"] or said["valid"].split() == ["NaN"] * 8
    assert said["strided"] == said["whole pointer"] == said["dummy"] == SST
    assert said["get"] == SST.replace(".", "") + " 0"
    assert REFUSED in said.get("cells", REFUSED)


def test_each_domain_keeps_its_own_grid(start_run, tmp_path):
    run = start_run(DOMAINS)
    with run.join("air", grid=Grid.rectilinear(range(0, 361, 90), [-90, 0, 90])) as air:
        air.put("out", 0, {"x": [[1, 2, 3, 4]] * 2})
    said = printed(run, "domains.f90", tmp_path)
    assert (said["t"], said["u"]) == ("1.0 2.0 3.0 4.0", "1.5 2.5 3.5 2.5")
    assert "has been closed" in said["closed"]
    assert '"u"' in said["freed"] and "has been freed" in said["freed"]
    assert '"u" was not given' in said["lent"]


def test_no_cells_are_none_however_written_and_a_scalar_may_be_invalid(start_run, tmp_path):
    said = printed(start_run(SPARE), "spare.f90", tmp_path)
    assert said == {"joined": "model.", "0": "400. T", "1": "-1. F", "2": "400. T"}


def test_threads_share_no_length_of_a_text(tmp_path):
    """gfortran keeps that of a `character(:)` result in a static variable, where it is called."""
    need("gfortran", "nm")
    (prefix,) = config("--prefix")
    source = tmp_path / "texts.f90"
    source.write_text(
        "subroutine texts(link)\nuse gridlink\ntype(gridlink_link) :: link\n"
        "print *, gridlink_message(), link%component()\nend\n"
    )
    subprocess.run(["gfortran", "-c", source, *config("--cflags")], cwd=tmp_path, check=True)
    symbols = subprocess.check_output(["nm", tmp_path / "texts.o", f"{prefix}/lib/libgridlink.a"])
    assert b"gridlink_message" in symbols and b" slen." not in symbols


def test_fields_of_a_get_share_only_what_they_agree_in(start_run, tmp_path):
    run = start_run(COMPONENTS.replace('fields = ["x"]', 'scalars = true, fields = ["u", "v"]'))
    said = printed(run, "shared.f90", tmp_path)
    assert said.keys() == {"values", "fraction", "1", "after"}
    assert '`values` of field "v" and `fraction` of field "u" share' in said["fraction"]
    assert said["after"] == "1 -2", "the refused get has neither read nor written"
    assert "share memory" in said["values"] and "differ in `valid`" in said["1"]
