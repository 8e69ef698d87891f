"""What the notes of a task's ranks say against the status 0 of its command."""

from collections.abc import Mapping
from typing import NamedTuple

from gridlink.client.calls.exit_note import DETACHING, KILLED, OPEN, RAISED, UNWINDING, Ending
from gridlink.config.spec import ComponentSpec


class Fault(NamedTuple):
    what: str
    """It follows the rank's name in a sentence."""
    remedy: str = ""
    """For a user who meant it."""


def fault_of(ending: Ending, spec: ComponentSpec) -> Fault | None:
    """Why a rank whose process is gone has not itself ended well, however far it had come."""
    word, status = ending.word, ending.status
    if word.startswith(RAISED):
        return Fault(f"had left on {word.removeprefix(RAISED)}")
    if status is None and word in (OPEN, UNWINDING):
        return Fault("had been killed, or had left by _exit without an orderly close")
    if spec.is_ok(KILLED if status is None else status):
        return None
    if status is None:
        remedy = f"If that is how it ends, add {KILLED} to `ok_statuses`."
        what = "had been killed after it had ended its link, or had left by _exit or exec"
        return Fault(what, remedy)
    if word == UNWINDING:
        return Fault(f"had left on an exception, and exited with {status}")
    remedy = f"If {status} means success, add it to `ok_statuses`."
    return Fault(f"had itself exited with {status}", remedy)


def meant_closes(endings: Mapping[int, Ending], spec: ComponentSpec) -> dict[int, int]:
    """By rank, the lives that asked to detach and ended well, unless a sibling is failing."""
    for word, status, *_ in endings.values():
        if word.startswith((UNWINDING, RAISED)) if status is None else not spec.is_ok(status):
            return {}
    return {
        rank: int(word.removeprefix(DETACHING))
        for rank, (word, status, *_) in endings.items()
        if status is not None and word.startswith(DETACHING)
    }
