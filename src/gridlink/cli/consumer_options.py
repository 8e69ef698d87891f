"""Options that `archive` and `view` share."""

from collections.abc import Sequence
from typing import Annotated, Any

import typer

_GUEST = "As a guest"


def guest(meaning: str, default: str, min: int | None = None) -> Any:
    return typer.Option(help=meaning, show_default=default, min=min, rich_help_panel=_GUEST)


Component = Annotated[
    str,
    typer.Option(
        envvar="GRIDLINK_COMPONENT",
        help="Be this component of the run file. Without it, attach to the run as a guest.",
    ),
]
Sources = Annotated[
    list[str] | None,
    typer.Option(
        "--from",
        metavar="COMPONENT.OUTPUT",
        help="An output to read. May be repeated.",
        show_default="all",
        rich_help_panel=_GUEST,
    ),
]
Fields = Annotated[str, guest("Names, with commas.", "all")]
Name = Annotated[str, guest("The guest's name in the run.", "guest_archiver or guest_viewer")]
Strays = Annotated[
    str, guest("drop or nearest, for totals on masked cells of --grid.", "refuse to lose them")
]
Region = Annotated[
    str,
    typer.Option(
        metavar="WEST,EAST,SOUTH,NORTH", help="What --grid covers.", show_default="the globe"
    ),
]


def names(listed: str) -> Sequence[str]:
    return listed.replace(",", " ").split()


def refuse_for_component(component: str, **given: object) -> None:
    if component and (used := [f"--{option}" for option, value in given.items() if value]):
        raise typer.BadParameter(
            f"the run file says what {component} reads, so leave out {', '.join(used)}."
        )
