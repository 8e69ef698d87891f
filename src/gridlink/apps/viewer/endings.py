"""How a job has ended, in words. Only its supervisor's record can say that it has finished."""

from gridlink import RunHandle
from gridlink.apps.monitor.overview import Finding
from gridlink.apps.viewer import hooks
from gridlink.apps.viewer.events import closed
from gridlink.dates import with_dates
from gridlink.spec import RunSpec
from gridlink.status import RankStatus, Status

CLOSED = Finding("slow", "All the models have closed their links.")
"""A model may fail after its close, and no broker hears of that."""
_STOPPED = Finding("slow", "The run was stopped before its models had finished.")
_RECORDED = {
    "finished": Finding("well", "The run has finished."),
    "at_cut": Finding("well", "This job has come to its cut. The next one goes on from there."),
    "signalled": _STOPPED,
}


def after_closes(run: RunSpec, status: Status) -> Finding | None:
    """What to say if no model will put again. It is None while one still may."""
    lost = {each.name for each in status.components if each.is_lost}
    models = {name for name, spec in run.components.items() if spec.outputs}
    if not closed(status) | lost >= models:
        return None
    broken = (rank for rank in status.ranks if rank.broke_off and rank.component in models - lost)
    return next((Finding("fault", f"{_how_it_left(rank)}.") for rank in broken), CLOSED)


def after_stop(handle: RunHandle, run: RunSpec, last: Status | None) -> Finding:
    """What to say of a run whose brokers have stopped, given their last status."""
    notice = hooks.notice(handle)  # It goes only once the end is recorded.
    ending, why = handle.ending, with_dates(handle.failure, run).rstrip(".")
    if ending == "left":
        return Finding("fault", f"The job was cut short, and the next can resume. {why}.")
    if why:
        return Finding("fault", f"The run has failed: {why}.")
    if ending:
        return _RECORDED[ending]
    if notice:
        return Finding("fault", with_dates(notice, run))
    if last and (crashed := _crashed(last)):
        return Finding("fault", f"The run has failed: {_how_it_left(crashed)}.")
    return CLOSED if last and after_closes(run, last) else _STOPPED


def _crashed(status: Status) -> RankStatus | None:
    """A rank of this job that had failed before the stop. One that blames no other comes first."""
    dispensable = {each.name for each in status.components if each.guest or each.detached}
    failed = [
        rank
        for rank in status.ranks
        if (rank.state == "lost" or rank.broke_off)
        and not (rank.replaced or rank.is_old or rank.component in dispensable)
    ]
    return min(failed, key=lambda rank: rank.parting.startswith("Peer"), default=None)


def _how_it_left(rank: RankStatus) -> str:
    name = f"{rank.component} rank {rank.rank}"
    if rank.broke_off:
        return f"{name} closed its link on an exception"
    return f"{name} left on {rank.parting}" if rank.parting else f"{name} ended without a close"
