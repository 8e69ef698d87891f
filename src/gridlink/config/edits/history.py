"""An edit holds from the first time that nobody had put. So a rewind to before it moves it back."""

from collections.abc import Sequence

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
    return replace(
        read,
        versions=versions or UNSET,
        first_read=read.first_read and min(read.first_read, first),
        windows=read.windows and tuple(each for each in read.windows if each[0] < unsaved),
        seams=tuple(min(end, unsaved) for end in read.seams or ()) or UNSET,
    )
