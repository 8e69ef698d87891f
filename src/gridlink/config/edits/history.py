"""An edit holds from the first time that nobody had put. So a rewind to before it moves it back."""

from bisect import bisect
from collections.abc import Sequence
from os.path import basename

from msgspec import UNSET
from msgspec.structs import replace

from gridlink.config.coupling import Coupling, inputs_of
from gridlink.config.spec import InputSpec, RunSpec


def in_history(run: RunSpec, rewinds: Sequence[int]) -> RunSpec:
    """The stored run, as the rewinds that it has yet to heed leave it."""
    if not (unheeded := rewinds[run.history or 0 :]):
        return run
    components, cut = {}, min(unheeded)
    for name, spec in run.components.items():
        wholes = inputs_of(run.components, name).values()
        reads = {p.name: _at_cut(p, w, cut) for w in wholes for p in w.each_part()}
        components[name] = replace(spec, inputs=spec.inputs | reads)
    earlier = (replace(e, cuts=tuple(t for t in e.cuts if t <= cut)) for e in run.earlier or ())
    return replace(
        run,
        components=components,
        history=len(rewinds),
        edited_at=run.edited_at and min(run.edited_at, cut),
        earlier=tuple(earlier) or UNSET,
    )


def _at_cut(part: Coupling, whole: Coupling, cut: int) -> InputSpec:
    read, unput = part.input, max(each.output.boundary(cut) for each in whole.each_part())
    versions = tuple(replace(each, until=min(each.until, unput)) for each in read.versions or ())
    first = whole.round_up(whole.soonest_read(unput))
    unsaved = part.round_up(part.soonest_read(part.output.boundary(cut)))
    seams = [min(end, unsaved) for end in read.seams or ()]
    reopened = part.round_up(part.output.boundary(cut) + read.lag)
    if read.twin_seams and (seam := bisect(seams, reopened)) < len(seams):
        seams[seam - seam % 2] = reopened
    return replace(
        read,
        versions=versions or UNSET,
        first_read=read.first_read and min(read.first_read, first),
        windows=read.windows and tuple(each for each in read.windows if each[0] < unsaved),
        seams=tuple(seams) or UNSET,
        resumes_at=read.resumes_at if cut > part.output.begin else UNSET,
        repeats_from=read.repeats_from if cut > part.output.begin else UNSET,
        unhad=read.unhad and min(read.unhad, cut),
    )


def first_initial_read(coupling: Coupling) -> int:
    """Its `initial` file answers no read that was made before an edit changed its times."""
    read, first = coupling.input, coupling.first
    if not read.initial:
        return first
    if read.resumes_at is UNSET and read.windows is not UNSET and read.original:
        # An earlier release noted no time, but left a gap only to a new file.
        is_late = first > replace(coupling, input=replace(read, first_read=UNSET)).first
        if is_late and basename(read.initial) == basename(read.original.initial):
            return first
    return min(coupling.round_up(max(read.resumes_at or 0, coupling.output.begin)), first)
