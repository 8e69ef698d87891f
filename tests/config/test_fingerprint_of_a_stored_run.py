"""A new machine stores the run file as it reads it, and the others what they have made of it."""

import pytest

from gridlink.config.edits import with_settings
from gridlink.config.fingerprint import fingerprint
from gridlink.config.runfile import parse

RUN = """
[components.ocean]
ranks = 1
outputs.s = { every = 1, fields = ["u", "v"] }
[components.air]
ranks = 1
inputs.i = { from = "ocean.s" }
"""


@pytest.mark.parametrize(
    "edit", [('"u", "v"', '"v", "u"'), ('"ocean.s"', '"ocean.s", vectors = [["u", "v"]]')]
)
def test_both_agree_after_an_edit_that_any_machine_can_make(edit):
    edited = parse(RUN.replace(*edit))
    assert fingerprint(with_settings(parse(RUN), edited)) == fingerprint(edited)


def test_both_agree_after_inputs_and_outputs_were_reordered():
    output, read = 'outputs.t = { every = 1, fields = ["w"] }\n', 'inputs.j = "ocean.t"\n'
    first = parse(RUN.replace("outputs.s", f"{output}outputs.s") + read)
    moved = RUN.replace("[components.air]", f"{output}[components.air]")
    edited = parse(moved.replace("inputs.i", f"{read}inputs.i"))
    assert fingerprint(with_settings(first, edited)) == fingerprint(edited)


@pytest.mark.xfail(strict=True, reason="a new machine would order the stored totals otherwise")
def test_both_agree_after_a_mean_has_gained_vectors():
    mean = RUN.replace('"ocean.s"', '"ocean.s", every = 2, reduce = "mean"')
    edited = parse(mean.replace('"mean"', '"mean", vectors = [["u", "v"]]'))
    assert fingerprint(with_settings(parse(mean), edited)) == fingerprint(edited)
