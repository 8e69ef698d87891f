"""A new machine stores the run file as it reads it, and the others what they have made of it."""

from gridlink.config.edits.effects import with_settings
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


def test_both_agree_after_fields_were_reordered():
    edited = parse(RUN.replace('"u", "v"', '"v", "u"'))
    assert fingerprint(with_settings(parse(RUN), edited)) == fingerprint(edited)


def test_both_agree_after_inputs_and_outputs_were_reordered():
    output, read = 'outputs.t = { every = 1, fields = ["w"] }\n', 'inputs.j = "ocean.t"\n'
    first = parse(RUN.replace("outputs.s", f"{output}outputs.s") + read)
    moved = RUN.replace("[components.air]", f"{output}[components.air]")
    edited = parse(moved.replace("inputs.i", f"{read}inputs.i"))
    assert fingerprint(with_settings(first, edited)) == fingerprint(edited)
