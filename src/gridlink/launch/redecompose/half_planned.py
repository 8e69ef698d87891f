"""An input that an earlier release had planned for only some of its consumer's shards.

The others can have only today's weights. So if the planned ones have made a read with other
weights, or must keep those, only that release can finish what it began.
"""

from contextlib import suppress

from gridlink.broker.state.rank_state import Cursor
from gridlink.config.coupling import Coupling, couplings
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.launch import locks
from gridlink.launch.redecompose.earlier_plans import lack_producers, plan_like
from gridlink.launch.redecompose.stored_run import StoredRun
from gridlink.plan.schedule import ShardSchedule
from gridlink.plan.succession import change, needs_in
from gridlink.wire.folder import RunFolder
from gridlink.wire.messages import ANY
from gridlink.wire.records import NEVER


def refuse_half_planned(run: RunSpec, folder: RunFolder, cut: int | None = None) -> None:
    """For the first start, or a rewind to `cut`, while that release can still open the folder."""
    if locks.running(folder):
        return
    stored_run, mixed = StoredRun(folder), []
    view = stored_run.view
    for key in sorted(stored_run.half_planned() & couplings(run.components).keys()):
        with suppress(ConfigError):  # The brokers say what is damaged, or cannot be planned.
            if not stored_run.states:
                stored_run.open_states(after_a_crash=True)
                if cut is not None:
                    stored_run.rewind(cut)
            unmade = ANY if cut is None else view.couplings[key].first_after(cut)
            mixed += [key] * _would_mix(stored_run, view.couplings[key], unmade)
    if mixed:
        raise ConfigError(
            f"The last job in {folder.path} had planned {mixed[0]} for only some ranks, with "
            "weights that this release corrects, so a read would have both. Run one more job with "
            "the earlier release, in which every rank gets that input, or rename the input."
        )


def _would_mix(stored_run: StoredRun, coupling: Coupling, unmade: int) -> bool:
    """Of ranks that a power cut has made the brokers forget, it assumes the worst."""
    view, states = stored_run.view, stored_run.states
    shards, ranks = view.components[coupling.consumer].shards, stored_run.members(coupling.consumer)
    olds = {s: stored_run.schedule(blob) for s, blob in stored_run.plans(coupling).items()}
    news = {
        shard: plan_like(stored_run, coupling, shard, olds.get(shard))
        for shard in shards.keys() & states.keys()
        if len(states[shard].members.get(coupling.consumer, ())) == shards[shard]
        if len(stored_run.members(coupling.producer)) == view.specs[coupling.producer].ranks
    }

    def cursors(plan: ShardSchedule) -> list[Cursor]:
        return [ranks[rank].cursors[coupling.name] for rank in needs_in(plan.tables.values())]

    def made(shard: str) -> int:
        unrecorded = coupling.input.every * (view.placements[shard].closed_at == NEVER)
        reads = (max(each.reached, each.unread + unrecorded) for each in cursors(olds[shard]))
        return min(max(reads, default=0), unmade)

    behind = [each.unread for shard in news.keys() - olds.keys() for each in cursors(news[shard])]
    behind += [coupling.first for _ in shards.keys() - news.keys() - olds.keys()]
    changed = [s for s, old in olds.items() if s not in news or change(old, news[s])]
    if not (behind and changed):
        return False
    if max(map(made, changed)) > min(behind) and not coupling.checkpoint_every:
        return True
    return bool(news) and lack_producers(stored_run, coupling, coupling, coupling)
