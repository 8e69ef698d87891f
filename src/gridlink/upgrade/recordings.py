"""Makes a manifest's page from the notes that releases up to 0.7.0 kept in a recording.

    run                                   the `run_id` of the run
    history                               how many of its rewinds the recording has heeded
    .life                                 the life that last began to record
    .crossing.N                           the folder's `crossing`, each time that it changed
    .starts/START                         the run's starts, where machines share no folder
    INPUT/HASH.TIME.WRITER.SIGNER.life    from 0.7.0 on, the first frame that a life added

A life signed for the frames of an abandoned writer if it went on to compare them with its own.
0.6.0 signed no frames. But if its last life replaced any, all from that one on are that life's.
"""

import hashlib
from collections import defaultdict
from collections.abc import Callable, Mapping
from pathlib import Path

from msgspec.structs import replace

from gridlink.errors import ConfigError
from gridlink.upgrade.lives import EarlierFolder
from gridlink.util.outside.claims import Claimant
from gridlink.util.outside.hold import new_page
from gridlink.util.outside.manifest import Holder, Page
from gridlink.util.outside.stretches import EARLIER, Stretch
from gridlink.wire.folder import RunFolder


def origins(folder: RunFolder) -> list[str]:
    """That of a new recording's label, and then those that the run or its originals once wrote."""
    token, runs = folder.token(), ["", *(f" {run}" for run in EarlierFolder(folder).lineage)]
    return [hashlib.sha256(f"recording {token}{run}".encode()).hexdigest() for run in runs]


def converted(
    folder: RunFolder,
    claimant: Claimant,
    root: Path,
    name: str,
    last: int,
    time_of: Callable[[int], int],
    first_replaced: Callable[[int], int | None],
) -> Page:
    """For an input whose frames reach to the time `last`. `time_of` gives that of a read.

    `first_replaced` gives the first read whose frame has moved to `rewound/` since some moment.
    """
    earlier, past = EarlierFolder(folder), claimant.past()
    crossings = sorted(root.glob(".crossing.*"), key=lambda file: (len(file.name), file.name))
    latest = _text(root / ".life").partition("-")[0]
    latest += _text(crossings[-1]) if latest and crossings else ""
    is_writer = _text(root / "run") in ("", earlier.lineage[-1])
    unsigned = past.seal if is_writer else earlier.nobody
    seal = latest if latest and not claimant.is_apart else unsigned
    if not (heeded := _text(root / "history") or "0").isdecimal() or len(heeded) > 18:
        raise ConfigError(f"{root / 'history'} is damaged. Copy or record it again.")
    page = new_page(claimant.run, "", Holder(EARLIER, seal, b"", b""))
    page.rewinds = past.rewinds[: int(heeded)]
    whole = Stretch(EARLIER, seal, len(page.rewinds), 0, last, 0)

    def is_known(life: str) -> bool:
        if not claimant.is_apart:
            return earlier.progress(life) is not None
        seen = _text(root / ".starts" / life.partition("-")[2].rpartition("_")[0]).split()
        return not earlier.has_abandoned(life, seen, past.earlier)

    signers: dict[tuple[int, str, str], list[str]] = defaultdict(list)
    for file in (root / name).glob("[!.]*.*.*.*.life"):
        track, time, writer, signer, _ = file.name.split(".")
        signers[max(0, time_of(int(time))), track, writer].append(signer)
    if not signers and (life := _text(root / ".life")):
        read = first_replaced((root / ".life").stat().st_mtime_ns)
        if read is not None:
            signers[max(0, time_of(read)), "", life].append(life)
    found = {0: whole}
    for (first, _, _), lives in sorted(signers.items()):
        if not (known := [*filter(is_known, lives)]):
            start = earlier.abandoned if claimant.is_apart else earlier.start_of(lives[0])
            found[first] = replace(whole, start=start, seal=earlier.nobody, first=first)
            break
        if not claimant.is_apart:
            found[first] = replace(whole, start=earlier.start_of(known[0]), first=first)
    ends = [*(first - 1 for first in [*found][1:]), last]
    stretches = zip(found.values(), ends, strict=True)
    page.stretches = [replace(s, last=min(end, last)) for s, end in stretches if s.first <= last]
    return page


def refuse_unsigned_replacements(root: Path, page: Page, replaced: Mapping[int, int]) -> None:
    """Refuse frames that replaced another history's, if nothing tells which history wrote them.

    `replaced` has the first read of each replacement that no rewind explains, with its time.
    """
    unsigned = [each for each in page.stretches if each.start == EARLIER]
    reads = [t for t, time in replaced.items() if any(time <= each.last for each in unsigned)]
    if reads and any((root / note).exists() for note in ("run", ".life")):
        raise ConfigError(
            f"The frames in {root} from t={min(reads)} on replaced those of another history, as "
            "after a restored backup. The release that wrote them did not note whose they are. "
            "Record into another folder: this one still replays. If you know that this run made "
            f"them, move {root / 'rewound'} away instead."
        )


def refuse_another_runs(folder: RunFolder, root: Path) -> None:
    """Nothing tells where that run's folder is, so even a copy of it may not just go on here."""
    if _text(root / "run") not in ("", EarlierFolder(folder).lineage[-1]):
        raise ConfigError(
            f"{root} holds a recording of another run. Record into another folder, or move it "
            f"away. If this run is to take its place, give `gridlink adopt --dir {folder.path} "
            f"{root}`."
        )


def _text(file: Path) -> str:
    return file.read_text(errors="replace") if file.is_file() else ""
