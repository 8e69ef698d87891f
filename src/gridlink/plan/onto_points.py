"""What an input cannot ask of a grid of points, which has no area."""

from gridlink.config.coupling import Coupling
from gridlink.errors import ConfigError


def refuse_on_points(coupling: Coupling) -> None:
    """Call it if the input's grid is one of points. A merge's parts are checked one by one."""
    if what := needing_area(coupling):
        raise ConfigError(
            f"input {coupling.key}: its grid is one of points, which have no area, so it cannot "
            f"have {what}. Remove that, or read onto cells."
        )


def needing_area(coupling: Coupling) -> str:
    """In words, the first of the input's settings and fields that does. Empty if none does."""
    read = coupling.input
    needs = {
        "`budget`": read.budget,
        "`conserve`": any(field.conserve for field in read.fields.values()),
        "`strays`": read.strays != "drop",
        'normalize = "cell"': read.normalize == "cell",
        'areas = "model"': read.areas == "model",
        "`weights`": read.weights,
        **{f'"{name}", which is extensive': f.extensive for name, f in coupling.fields.items()},
    }
    return next(filter(needs.get, needs), "")
