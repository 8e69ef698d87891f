"""Takes back what a rewind abandoned of inputs that an edit has since removed, or made anew."""

from functools import cache
from pathlib import Path

from gridlink.apps.archive.place import HIDDEN, before_edits, ends_are_open
from gridlink.apps.archive.ranks import POSITIONS, components_in
from gridlink.apps.archive.series import Series
from gridlink.apps.archive.signatures import Signatures
from gridlink.apps.archive.writers import Writers, entries_in
from gridlink.apps.archive.zarr_series import ZarrSeries
from gridlink.apps.consumer import Consumer
from gridlink.util.exclusive import exclusively


def take_back_retired(consumer: Consumer, out: Path, contents: dict[str, str]) -> None:
    """Before the rank joins. `contents` tells what each of its own inputs writes."""
    handle, components = consumer.handle, consumer.run.components
    archivers = components_in(out / HIDDEN / POSITIONS)
    others = {name for each in archivers & components.keys() for name in components[each].inputs}
    history = cache(lambda: handle.history(consumer.run.stalled))
    is_own = out.resolve().is_relative_to(handle.path.resolve())
    for folder in out.glob(f"{HIDDEN}/*.writers"):
        if (name := folder.stem) in others - contents.keys():
            continue
        written = {(entry.content, entry.run) for entry in entries_in(folder)}
        if any(content == contents.get(name) for content, _ in written):
            continue
        for content, run in written:
            if not run or run not in history()[0][0 if is_own else -1 :]:
                continue
            writers = Writers(folder, content, range(0), 1)
            writers.run, writers.rewinds = run, history()[1]
            signatures = Signatures(handle, folder.with_name(f"{name}-{content}"), is_own)
            if writers.unheeded() and not signatures.are_a_twins():
                if (is_open := writers.ends_are_open()) is None:
                    was = (each for c in archivers for each in before_edits(handle, c, name))
                    is_open = {*map(ends_are_open, was)} == {True}
                _take_back(out, name, writers, is_open)


def _take_back(out: Path, name: str, writers: Writers, is_open: bool) -> None:
    """The rewinds stay unheeded, so that the input takes back its totals if it ever returns."""
    with exclusively(writers.lock):
        # A live guest may have been quicker, or a rank that has now begun the input anew.
        if writers.has_entries() and (cuts := writers.unheeded()):
            for folder in ("", "monthly"):
                where = name, out / folder, out / "rewound" / folder
                for series in Series(*where), ZarrSeries(*where, f"{name} at t={{}}".format):
                    series.take_back(series.ending_from(min(cuts) + is_open))
