"""The notes that 0.7.0 and earlier left when a stand-in stopped at a value under its mask.

The stand-in's other ranks may have made that put without the value. It then counts as made.
"""

from collections.abc import Container, Mapping, Sequence
from pathlib import Path

from msgspec import Struct, json

from gridlink.config.spec import OutputSpec
from gridlink.util.durable import make_folder, write_whole

_NOTES = "[0-9]*.*"
"""HISTORY.TIME.OUTPUT, in the folder COMPONENT.missed. HISTORY counts the rewinds until then."""


class _Miss(Struct, frozen=True):
    output: str
    time: int
    cell: int


def skipped_puts(
    folder: Path,
    component: str,
    rewinds: Sequence[int],
    outputs: Mapping[str, OutputSpec],
    own: Mapping[str, tuple[int, Container[int]]],
) -> dict[Path, int]:
    """By note, the time of each put that was made without a value in one of this rank's cells.

    `own` has the rank's next put and its cells, by output. The notes of its other puts are removed,
    since it will make those with all their values.
    """
    skipped = {}
    for note in sorted(folder.glob(f"{component}.missed/{_NOTES}")):
        try:
            text = note.read_bytes()
        except FileNotFoundError:  # Another rank has removed it.
            continue
        miss = json.decode(text, type=_Miss) if text else None
        if not miss or miss.output not in outputs or miss.cell not in own[miss.output][1]:
            continue
        since = rewinds[int(note.name.split(".")[0]) :]
        is_rewound = any(outputs[miss.output].boundary(cut) <= miss.time for cut in since)
        if is_rewound or miss.time >= own[miss.output][0]:
            note.unlink(missing_ok=True)
        else:
            skipped[note] = miss.time
    return skipped


def copy_notes(folder: Path, branch: Path) -> None:
    """A branch has its parent's rewinds and then its own cut, so the notes hold there too."""
    for note in folder.glob(f"*.missed/{_NOTES}"):
        make_folder(notes := branch / note.parent.name)
        write_whole(notes / note.name, note.read_bytes(), 0o666)
