"""Which inputs would get other values if their producer's mask widened."""

from gridlink.config.coupling import MergedCoupling, inputs_of
from gridlink.config.spec import ComponentSpec, own_program

MaskReaders = dict[str, str]
"""By `PRODUCER.GRID`, one such input and what it does, as the words of a refusal."""


def mask_readers(run: dict[str, ComponentSpec], name: str, spec: ComponentSpec) -> MaskReaders:
    """Those of one component or guest. A viewer has none, since it keeps no results.

    A masked cell is filled, or left out of a stencil. An unmasked one that has no value is missing.
    """
    is_guest, found = name not in run, MaskReaders()
    if is_guest and own_program(spec) == "view":
        return found
    for whole in inputs_of({**run, name: spec}, name).values():
        for part in whole.each_part():
            read = part.input
            has_fill = any(read.fill_of(field) != "none" for field in read.fields)
            if has_fill or (isinstance(whole, MergedCoupling) and whole.merge.fill != "none"):
                change = "fills masked cells, which would instead be missing"
            elif not all(each.method.startswith("conservative") for each in read.fields.values()):
                change = "interpolates around masked cells, which would instead count as missing"
            else:
                continue
            who = f"the guest {whole.key}" if is_guest else whole.key
            found.setdefault(f"{part.producer}.{part.output.grid}", f"{who} {change}")
    return found
