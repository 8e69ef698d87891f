"""Refuses a map that was made for second order, of which only the first would be applied."""

from collections.abc import Iterable

from gridlink.config.coupling import Coupling
from gridlink.errors import ConfigError


def refuse_maps_for_gradients(new_couplings: Iterable[Coupling]) -> None:
    """Give it only couplings whose map is new to the run: a stored run goes on as it began."""
    for coupling in new_couplings:
        if (path := coupling.input.weights) and _needs_gradients(path):
            raise ConfigError(
                f"input {coupling.key}: {path} is a second-order map whose weights multiply the "
                "source's gradients, which Gridlink does not have. Remove `weights` and give "
                'method = "conservative2", or use a first-order map.'
            )


def _needs_gradients(path: str) -> bool:
    """False for a map that cannot be read here. The planner says what is wrong with that."""
    from gridlink.regrid import mapfile

    try:
        return mapfile.needs_gradients(path)
    except ConfigError:
        return False
