"""Detaching guests by the name that they asked for, to which the run may have added a number."""

import re

from gridlink import RunHandle
from gridlink.errors import ConfigError
from gridlink.status import Status


def detach(handle: RunHandle, name: str) -> list[str]:
    """Detach a consumer, and every dead guest that asked for its name. Gives their names.

    Raises ConfigError rather than leave the impression that a living namesake has gone.
    """
    if name in handle.spec().components:
        handle.detach(name)
        return [name]
    status = handle.status()
    guests = [each.name for each in status.components if each.guest]
    chosen = sorted({*dead(status, name), *({name} & set(guests))})
    if guests and not chosen:
        raise ConfigError(f"The run has no consumer {name} now. Its guests: {', '.join(guests)}.")
    for each in chosen or [name]:
        handle.detach(each)
    for cause in status.causes:
        if cause.component in _namesakes(status, name).difference(chosen):
            raise ConfigError(f"Detached {', '.join(chosen)}, but {cause.text}")
    return chosen or [name]


def dead(status: Status, name: str) -> set[str]:
    """The guests that asked for this name, and have lost a process."""
    lost = {rank.component for rank in status.ranks if rank.state == "lost"}
    return lost & _namesakes(status, name)


def _namesakes(status: Status, name: str) -> set[str]:
    pattern = re.compile(rf"{re.escape(name)}(-\d+)?")
    return {each.name for each in status.components if each.guest and pattern.fullmatch(each.name)}
