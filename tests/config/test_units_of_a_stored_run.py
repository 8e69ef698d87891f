"""A stored run takes the brackets that its output's units now need."""

import pytest
from msgspec.structs import replace

from gridlink.config.coupling import couplings
from gridlink.config.edits.earlier_fields import Progress, Reads
from gridlink.config.edits.effects import edited, refuse_at_sight
from gridlink.config.runfile import parse
from gridlink.config.spec import Conversion
from gridlink.errors import ConfigError

RUN = """
[components.air]
ranks = 1
outputs.out = {{ every = 1, fields.x = "{}" }}
[components.land]
ranks = 1
inputs.in = {{ from = "air.out", fields.x.units = "{}" }}
"""


def stored_by_0_4(put, read, factor):
    run = parse(RUN.format(put, put))
    fields = run.components["land"].inputs["in"].fields
    fields["x"] = replace(fields["x"], conversion=Conversion(read, factor, 0))
    return run


def after(stored, put, read, archivers=()):
    """Two steps are saved and unread."""
    progress = Progress({"air.out": 2}, {"land.in": Reads(0, 0, 0)}, range(0), archivers, {})
    refuse_at_sight(stored, run := parse(RUN.format(put, read)))
    return couplings(edited(stored, run, progress).components, False)


@pytest.mark.parametrize("archivers", [set(), {"land"}])
@pytest.mark.parametrize("meant, factor", [("kg/(m2 s)", 86400), ("(kg/m2) s", 1 / 86400)])
@pytest.mark.parametrize("unclear", ["", "kg/m2day"])
def test_saved_steps_are_converted_as_the_brackets_say(meant, factor, unclear, archivers):
    read = meant.replace("s", "day")
    stored = stored_by_0_4("kg/m2s", unclear or read, 1 / factor)
    coupling = after(stored, meant, read, archivers)["land.in"]
    for time in 0, 2:
        assert coupling.at(time).input.fields["x"].conversion.factor == pytest.approx(factor)


@pytest.mark.parametrize("read", ["mm/day", "mm/h"])
def test_the_archiver_keeps_its_units_but_not_a_wrong_factor(read):
    stored = stored_by_0_4("mm 24h-1", "mm/day", 576)
    saved = after(stored, "mm 24h-1", read, {"land"})["land.in"].at(0).input.fields["x"]
    assert not saved.conversion or saved.conversion == Conversion("mm/day", pytest.approx(1), 0)


@pytest.mark.parametrize(
    "old, new", [("kg/m2s", "g/(m2 s)"), ("K", "degC"), ("mol/mol", "kg/kg"), ("1", "%")]
)
def test_other_units_are_still_refused(old, new):
    with pytest.raises(ConfigError, match="another meaning"):
        after(parse(RUN.format(old, old)), new, new)
