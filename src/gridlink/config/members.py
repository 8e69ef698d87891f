"""The names under which a resolved run has the members of its ensemble.

Member 3 of the component `ocean` is the plain component `ocean@3`. Its share of a single
component's output `analysis` is the plain output `analysis@3`. No user's name has an `@`.
"""

import os
from collections.abc import Collection, Mapping

from msgspec.structs import replace

from gridlink.config.spec import OutputSpec
from gridlink.errors import ConfigError
from gridlink.util.wording import shown

MEMBER = "GRIDLINK_MEMBER"
"""The variable that tells a process which member it belongs to."""
MEMBER_ATTRIBUTES = {"standard_name": "realization", "long_name": "ensemble member", "units": "1"}
"""CF's, for the coordinate of a member axis."""


def member_name(name: str, member: int) -> str:
    return f"{name}@{member}"


def written_name(name: str) -> str:
    """The name that the run file gives this component or output."""
    return name.partition("@")[0]


def member_of(*names: str) -> int | None:
    """The member to which any of these components or outputs belongs."""
    return next((int(name.partition("@")[2]) for name in names if "@" in name), None)


def own_component(components: Collection[str], name: str) -> str:
    """This process's member of the component, if that has members. Any other name is unchanged."""
    if name in components or member_name(name, 0) not in components:
        return name
    given = os.environ.get(MEMBER, "").strip()
    if not given.isdecimal() or member_name(name, int(given)) not in components:
        last = sum(written_name(each) == name for each in components) - 1
        found = f"{MEMBER} is {shown(given)}" if given else "nothing says which this process is"
        raise ConfigError(
            f"{name} is per_member, but {found}. Set {MEMBER} to a whole number from 0 to {last}."
        )
    return member_name(name, int(given))


def written_outputs(outputs: Mapping[str, OutputSpec], members: int) -> dict[str, OutputSpec]:
    """A component's outputs as its model puts them. Those for each member have a member axis."""
    found = {}
    for name, output in outputs.items():
        if (member := member_of(name)) is None:
            found[name] = output
        elif member == 0:
            fields = {n: replace(field, members=members) for n, field in output.fields.items()}
            found[written_name(name)] = replace(output, fields=fields)
    return found
