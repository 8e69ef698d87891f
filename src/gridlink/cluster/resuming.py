"""Where each output goes on after an unclean end.

One disk that is lost and another that was set back look like an earlier power cut. Only the user
can tell the two apart, so each such start says how far its disks reach.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rewinding import time_text
from gridlink.wire import messages as m
from gridlink.wire.records import NEVER, Placement


def with_resumed(
    view: ClusterMetadata, placement: Placement, reports: Iterable[m.Ready]
) -> Placement:
    """For a shard's first active epoch in a generation. Both holders report the same state."""
    is_unclean = _ended_uncleanly(view)
    unsaved = next(iter(reports)).unsaved
    return replace(placement, resumed=tuple(sorted(unsaved.items())) if is_unclean else None)


def _ended_uncleanly(view: ClusterMetadata) -> bool:
    """A stop counts too, if it could not close a shard whose puts were not synced."""
    run = view.run

    def was_left_open(each: Placement) -> bool:
        if each.complete_in == run.generation:
            return each.resumed is not None
        return bool(each.complete) and each.closed_at == NEVER and not each.synced

    was_killed = bool(run.start_list) and run.start_list[-1].kind == "unclean"
    return was_killed or any(map(was_left_open, view.placements.values()))


def resumed(view: ClusterMetadata) -> dict[str, int]:
    """By "component.output", the first put that some rank lacked when this generation began.

    It is empty after a clean end, and until every shard is back.
    """
    placements = view.placements
    if any(p.resumed is None or p.complete_in < view.run.generation for p in placements.values()):
        return {}
    return {
        (key := f"{name}.{output}"): min(
            dict(placements[shard].resumed or ()).get(key, spec.first) for shard in shards
        )
        for name, component in view.spec.components.items()
        if (shards := view.components[name].shards)
        for output, spec in component.outputs.items()
    }


def say_resumed(times: Mapping[str, int]) -> str:
    outputs = ", ".join(f"{key} at {time_text(time)}" for key, time in times.items())
    return f"The brokers did not stop cleanly. The saved steps go on with {outputs}."
