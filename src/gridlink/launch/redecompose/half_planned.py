"""An input that an earlier release had planned for only some of its consumer's shards.

The others can have only today's weights. So if the planned ones have made a read with other
weights, or must keep those, only that release can finish what it began.
"""

from contextlib import suppress

from gridlink.config.coupling import Coupling, couplings
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.launch import locks
from gridlink.launch.redecompose.earlier_plans import all_have_joined, lack_producers, plan_like
from gridlink.launch.redecompose.stored_run import StoredRun
from gridlink.plan.schedule import Change, ShardSchedule
from gridlink.plan.succession import change, needs_in
from gridlink.wire.folder import RunFolder


def refuse_half_planned(run: RunSpec, folder: RunFolder) -> None:
    """For the first start after the upgrade, while that release can still open the folder."""
    if locks.running(folder):
        return
    stored_run, mixed = StoredRun(folder), []
    view = stored_run.view
    for key in sorted(stored_run.half_planned() & couplings(run.components).keys()):
        with suppress(ConfigError):  # The brokers say what is damaged, or cannot be planned.
            if not stored_run.states:
                stored_run.open_states(after_a_crash=True)
            mixed += [key] * _would_mix(stored_run, view.couplings[key])
    if mixed:
        raise ConfigError(
            f"The last job in {folder.path} had planned {mixed[0]} for only some ranks, with "
            "weights that this release corrects, so a read would have both. Run one more job with "
            "the earlier release, in which every rank gets that input, or rename the input."
        )


def _would_mix(stored_run: StoredRun, coupling: Coupling) -> bool:
    if not all_have_joined(stored_run, coupling):
        return False
    olds = {s: stored_run.schedule(blob) for s, blob in stored_run.plans(coupling).items()}
    shards = (s for s, state in stored_run.states.items() if coupling.consumer in state.members)
    news = {shard: plan_like(stored_run, coupling, shard, olds.get(shard)) for shard in shards}
    ranks = stored_run.members(coupling.consumer)

    def unread(plan: ShardSchedule) -> list[int]:
        return [ranks[r].cursors[coupling.name].unread for r in needs_in(plan.tables.values())]

    behind = [read for shard in news.keys() - olds.keys() for read in unread(news[shard])]
    changed = [old for shard, old in olds.items() if change(old, news[shard]) != Change.NONE]
    if not (behind and changed):
        return False
    is_half_made = any(read > min(behind) for old in changed for read in unread(old))
    if is_half_made and not coupling.checkpoint_every:
        return True
    return lack_producers(stored_run, coupling, coupling, coupling)
