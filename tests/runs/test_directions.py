"""A stored run would take any other reading of its run file for an edit."""

from gridlink.config.runfile import parse
from tests.runs.meanings import reduced, run_file


def test_a_standard_name_changes_nothing_in_an_input():
    plain, named = (
        parse(run_file(f'fields.x = {{ units = "degree"{name} }}', one=reduced("mean", 2)))
        for name in ("", ', standard_name = "wind_from_direction"')
    )
    assert named.components["b"].inputs == plain.components["b"].inputs
