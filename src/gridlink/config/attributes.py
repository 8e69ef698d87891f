"""Reads `run.attributes`: the texts and numbers that the archiver copies into each file."""

import math
import re
from collections.abc import Mapping

from gridlink.config.document import Table, as_text
from gridlink.util.wording import shown

MAX_ATTRIBUTES = 256
OF_CONTENTS = ("Conventions", "featureType", "title", "source", "history")
"""The global attributes that say what a file holds."""
_OF_THE_RUN = ("run_name", "run_id", "gridlink_version", "parent_run_id", "branch_date")


def read_attributes(table: Table) -> dict[str, str | int | float]:
    if len(table.values) > MAX_ATTRIBUTES:
        table.fail("", f"there are {len(table.values)}, and the limit is {MAX_ATTRIBUTES}.")
    for name in table.values:
        if name in OF_CONTENTS + _OF_THE_RUN:
            table.fail(name, "Gridlink writes this attribute itself. Give yours another name.")
        if not re.fullmatch(r"[A-Za-z][A-Za-z0-9_]{0,63}", name):
            table.fail(name, 'a name has 1 to 64 ASCII letters, digits and "_", a letter first.')
    default: str | int | float = ""
    return {name: table.read(name, _value, default) for name in table.values}


def _value(given: object) -> str | int | float:
    if isinstance(given, str):
        as_text(given)
        return given
    if type(given) is int and abs(given) <= 2**53:
        return given
    if type(given) is float and math.isfinite(given):
        return given
    hint = "Make each entry an attribute" if isinstance(given, Mapping) else "Put it in quotes"
    raise ValueError(
        f"must be text, or a finite number that a float64 holds, not {shown(given)}. {hint}."
    )
