"""A rank that its launcher has lost may die only after the next life has begun."""

from tests.support.launch.supervising import supervise

TEXT = """
[components.ocean]
ranks = 1
command = "GRIDLINK_START=earlier python ocean.py crash; python ocean.py"
outputs.out = { every = 1, fields = ["x"] }
"""
OCEAN = """
import sys, gridlink
with gridlink.join("ocean", grid=gridlink.Grid.rectilinear([0, 180, 360], [-90, 0, 90])):
    assert "crash" not in sys.argv
"""


def test_its_error_is_not_taken_for_the_present_life_s(start_run):
    run = start_run(TEXT, up=False)
    (run.path / "ocean.py").write_text(OCEAN)
    output = supervise(run).result()
    assert "AssertionError" in output and "All components finished" in output
    assert "Restarting" not in output
