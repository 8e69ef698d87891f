"""Where each output goes on after an unclean end.

One disk that is lost and another that was set back look like an earlier power cut. Only the user
can tell the two apart, so each such start says how far its disks reach.
"""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rewinding import time_text
from gridlink.wire import messages as m
from gridlink.wire.records import Placement, RunRecord


def with_resumed(run: RunRecord, placement: Placement, reports: Iterable[m.Ready]) -> Placement:
    """For a shard's first active epoch in a generation. Both holders report the same state."""
    is_unclean = bool(run.start_list) and run.start_list[-1].kind == "unclean"
    unsaved = next(iter(reports)).unsaved
    return replace(placement, resumed=tuple(sorted(unsaved.items())) if is_unclean else None)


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
