"""What the notes of a task's ranks say against the status 0 of its command."""

from collections.abc import Mapping

from gridlink.client.calls.exit_note import AT_END, DETACHING, OPEN, RAISED, UNWINDING, Ending
from gridlink.config.command_status import forgives, has_pipe, is_only_python


def why_crashed(ending: Ending, command: str) -> str:
    """However far the rank had come."""
    if ending.word.startswith(RAISED):
        return f"had left on {ending.word.removeprefix(RAISED)}"
    if ending.word == UNWINDING and ending.status:
        return f"had left on an exception, and exited with {ending.status}"
    was_killed = ending.word == OPEN and ending.status is None
    return why_suspect(ending, command) if was_killed and has_pipe(command) else ""


def why_suspect(ending: Ending, command: str) -> str:
    """It is a crash if the rank had steps left. A script may know a status that means success."""
    if ending.word == AT_END or is_only_python(command):
        return ""
    if ending.status is None and ending.word in (OPEN, UNWINDING):
        return "had been killed, or had left by _exit without an orderly close"
    if ending.status and not forgives(command, ending.status):
        return f"had itself exited with {ending.status}"
    return ""


def meant_closes(endings: Mapping[int, Ending]) -> dict[int, int]:
    """By rank, the lives that asked to detach and exited with 0, unless a sibling is failing."""
    for word, status in endings.values():
        if status or (status is None and word.startswith((UNWINDING, RAISED))):
            return {}
    return {
        rank: int(word.removeprefix(DETACHING))
        for rank, (word, status) in endings.items()
        if status == 0 and word.startswith(DETACHING)
    }
