"""Makes a manifest's page from the files and the notes of a release up to 0.7.0.

It changes nothing. Whoever first takes hold of the files writes the page, and the old notes are
never read again.
"""

import re
from bisect import bisect_left
from collections.abc import Iterator
from contextlib import suppress
from itertools import accumulate
from pathlib import Path

from msgspec.structs import replace

from gridlink import RunHandle
from gridlink.apps.archive import hooks
from gridlink.apps.archive.contents import (
    HIDDEN,
    before_edits,
    bounds_of,
    ends_are_open,
    stretch_lags,
)
from gridlink.apps.archive.series import Series
from gridlink.apps.archive.upgrade import notes
from gridlink.apps.archive.upgrade.notes import Signature
from gridlink.apps.archive.upgrade.unnoted_ends import were_open
from gridlink.apps.archive.zarr_series import ZarrSeries, every_series
from gridlink.errors import ConfigError, GridlinkError
from gridlink.spec import Coupling, Months, inputs_of
from gridlink.util.outside import manifest
from gridlink.util.outside.hold import new_page
from gridlink.util.outside.manifest import Holder, Page
from gridlink.util.outside.notes import is_inside
from gridlink.util.outside.stretches import EARLIER, Stretch
from gridlink.util.starts import Past

Writer = tuple[str, Coupling]
"""The content that an archiver is about to write, and its input."""
_WORK = re.compile(r"(.+)-([0-9a-f]{16}|[0-9a-f]{20})")
_LONGEST_WRITE = 3600 * 10**9
"""Nanoseconds by which a file may be later than the entry that announced it."""
_SHORTEST_MONTH = 28 * 86400


def earlier_inputs(out: Path) -> set[str]:
    """Those with a work folder, whichever release made it."""
    return {
        found[1] for each in (out / HIDDEN).glob("*-*") if (found := _WORK.fullmatch(each.name))
    }


def converted(
    handle: RunHandle, out: Path, name: str, writer: Writer | None = None, is_adopted: bool = False
) -> Page | None:
    """None if no earlier release has written the input there for this run."""
    writers, folder = out / HIDDEN / f"{name}.writers", hooks.earlier_folder(handle)
    is_lost = manifest.has_had_page(out, name)
    entries = [] if is_lost else notes.entries(writers)
    works = (_WORK.fullmatch(each.name) for each in (out / HIDDEN).glob(f"{name}-*"))
    contents = {entry.content for entry in entries} or {w[2] for w in works if w and w[1] == name}
    if not contents or not (writer or len(contents) == 1):
        return None
    content = writer[0] if writer and writer[0] in contents else min(contents)
    runs = {entry.run for entry in entries}
    is_ours = bool(runs & {*folder.lineage}) if runs else is_adopted or is_inside(out, handle.path)
    if not (is_ours or (writer and content == writer[0])):
        return _strangers(writers, content, runs) if writer and entries else None

    claimant = hooks.claimant(handle)
    past = claimant.past()
    signed = [] if is_lost else notes.signatures(out / HIDDEN / f"{name}-{content}")
    # The earliest releases signed nothing, and a machine's own folder has no seal name.
    is_writer = not is_lost and (not runs or folder.lineage[-1] in runs)
    unsigned = past.seal if is_writer else folder.nobody
    seals = [unsigned if claimant.is_apart else each.seal for each in signed] or [unsigned]
    latest = max(entries, key=lambda entry: (entry.history, entry.time), default=None)
    home = notes.home_of(writers, latest.run) if latest else b""
    if writer and not (is_writer or is_lost or home or is_inside(out, handle.path)):
        raise ConfigError(
            f"{out} has {name} from another run, such as this one's original, and the earlier "
            "release that wrote it did not note where that is. Choose another folder with --out: "
            "no read is lost. If that run will not go on, give "
            f"`gridlink adopt --dir {handle.path} {out}`."
        )
    page = new_page(claimant.run, content, Holder(EARLIER, seals[-1], home, b""))
    heeded = None if is_lost else notes.heeded_rewinds(writers, content)
    count = len(past.rewinds) if is_lost else latest.history if latest else 0
    page.rewinds = past.rewinds[:count] if heeded is None else heeded
    archivers = notes.archivers(out / HIDDEN)
    coupling = writer[1] if writer and writer[0] == content else _coupling(handle, name, archivers)
    page.is_guest = not (coupling and coupling.consumer in handle.spec().components)

    series = next((each for each in every_series(name, out) if each.names()), None)
    if series and (span := _span(series)):
        is_open = None if is_lost else notes.ends_were_open(writers)
        if is_open is None and writer:
            is_open = ends_are_open(writer[1])
        elif is_open is None:
            readers = {n for n, spec in handle.spec().components.items() if not spec.outputs}
            is_open = were_open(handle, out, name, content, archivers or readers)
        lag, months = stretch_lags(_open_lag(handle, name, coupling) if is_open else 0)
        known_lag, heeded_count = None if is_open is None else lag, len(page.rewinds)
        page.stretches = [Stretch(EARLIER, seals[0], heeded_count, *span, known_lag, months)]
        page.period = _period(series)
        dating = _Dating(series, coupling, max((entry.written for entry in entries), default=0))
        for start, is_known, signature, first in _lives(handle, past, signed, dating):
            if not (is_known or signature.reads or page.is_guest or folder.has_lives):
                continue  # Nothing tells of any life, so the component's next read decides.
            if claimant.is_apart and not (is_known or signature.reads or is_adopted):
                if page.is_guest:
                    raise _forgotten(handle, out, name, signature)
                continue  # A component compares what it finds, and the run may not have gone back.
            owner = unsigned if claimant.is_apart else signature.seal
            _sign_from(page, first, start, owner if is_known else folder.nobody)
    return page


def _open_lag(handle: RunHandle, name: str, coupling: Coupling | None) -> int | Months:
    """That of files which lack the put at their end. If it has been edited, the least possible."""
    runs = handle.spec(), *handle.earlier_specs()
    lags: set[int | Months] = {
        output.every
        for run in runs
        for producer, spec in run.components.items()
        for key, output in spec.outputs.items()
        if f"{producer}_{key}" == name
    }
    if coupling:
        lags |= {c.input.lag for c in (coupling, *before_edits(handle, coupling.consumer, name))}
    return (lags.pop() if len(lags) == 1 else 0) or 1


def _strangers(writers: Path, content: str, runs: set[str]) -> Page:
    """Another run's page tells only that it has written, and where its folder was."""
    page = new_page("", content, Holder(EARLIER, "", notes.home_of(writers, min(runs)), b""))
    page.stretches = [Stretch(EARLIER, "", 0, 0, 0, 0)]
    return page


def _lives(
    handle: RunHandle, past: Past, signed: list[Signature], dating: "_Dating"
) -> Iterator[tuple[str, bool, Signature, int]]:
    """Each life's start, whether the folder knows that, its signature, and its first file's end.

    Each holds from that file on, until a later one does. Those that are known to have been
    abandoned come last, since they signed no file that was written again afterwards.
    """
    folder, abandoned = hooks.earlier_folder(handle), []
    for signature in signed:
        reads, noted = signature.reads, folder.progress(signature.life)
        if (first := dating.first_of(signature)) is None:
            continue
        if hooks.is_apart(handle):
            seen = signature.starts_seen()
            is_known = not folder.has_abandoned(signature.life, seen, past.earlier)
            found = [(EARLIER if is_known else folder.abandoned, is_known, signature, first)]
        elif reads and noted is not None and reads[0] <= noted < reads[-1]:
            found = [
                (folder.start_of(signature.life, noted), True, signature, first),
                (
                    folder.start_of(signature.life, reads[-1]),
                    False,
                    signature,
                    dating.end(noted) + 1,
                ),
            ]
        else:
            start = folder.start_of(signature.life, reads[-1] if reads else -1)
            found = [(start, folder.remembers(start), signature, first)]
        abandoned += [each for each in found if reads and not each[1]]
        yield from (each for each in found if each[1] or not reads)
    yield from sorted(abandoned, key=lambda each: -each[3])


class _Dating:
    """Tells which file a life began with. 0.6.0 noted only when the life began."""

    def __init__(self, series: Series | ZarrSeries, coupling: Coupling | None, last: int) -> None:
        """`last` is when an archiver last began a file."""
        self._series, self._coupling, self._last = series, coupling, last
        self._names: list[str] = []
        self._written: list[int] = []

    def end(self, read: int) -> int:
        return bounds_of(self._coupling, read)[1] if self._coupling else read

    def first_of(self, signature: Signature) -> int | None:
        if signature.reads:
            return self.end(signature.reads[0])
        if not self._names:
            self._look()
        later = self._names[bisect_left(self._written, signature.written) :]
        return self._series.end_of(later[0]) if later else None

    def _look(self) -> None:
        """A file that a user has changed since counts as no later than the file before it."""
        written = self._series.written()
        times = [0]
        for time in written.values():
            times.append(times[-1] if time > self._last + _LONGEST_WRITE else time)
        self._names, self._written = [*written], [*accumulate(times[:0:-1], min)][::-1]


def _sign_from(page: Page, first: int, start: str, seal: str) -> None:
    whole = replace(page.stretches[-1], first=page.stretches[0].first)
    if first <= whole.last:
        earlier = [
            replace(s, last=min(s.last, first - 1)) for s in page.stretches if s.first < first
        ]
        first = max(first, whole.first)
        page.stretches = [*earlier, replace(whole, start=start, seal=seal, first=first)]


def _span(series: Series | ZarrSeries) -> tuple[int, int] | None:
    """The ends of the first and the last file that can be read."""
    ends = (
        next((end for end in map(series.end_of, names) if end is not None), None)
        for names in (series.names(), series.names()[::-1])
    )
    first, last = ends
    return None if first is None or last is None else (first, last)


def _period(series: Series | ZarrSeries) -> int:
    bounds = series.record(series.names()[-1]).get("time_bnds")
    period = 0 if bounds is None else int(bounds.max() - bounds.min())
    return period if period < _SHORTEST_MONTH else 0


def _coupling(handle: RunHandle, name: str, archivers: set[str]) -> Coupling | None:
    """A component's. A guest's read is taken to end its file, as with the usual lags."""
    components = handle.spec().components
    for archiver in sorted(archivers & components.keys()):
        with suppress(KeyError, GridlinkError):
            return inputs_of(components, archiver)[name]
    return None


def _forgotten(handle: RunHandle, out: Path, name: str, signature: Signature) -> ConfigError:
    return ConfigError(
        f"{out} has {name} from a job of an earlier release, and this machine's folder has since "
        "gone back to before that job. If all machines were restored, "
        f"`gridlink adopt --dir {handle.path} {out}` moves that job's files to rewound/. If the "
        f"run itself has not gone back, delete {signature.file}, and start again."
    )
