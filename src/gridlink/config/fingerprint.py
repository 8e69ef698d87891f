"""What all the machines of a run must agree on, though each reads its own copy of the run file."""

from os.path import basename

import msgspec
import xxhash
from msgspec.structs import asdict, replace

from gridlink.config.spec import ComponentSpec, InputSpec, RunSpec


def fingerprint(run: RunSpec) -> str:
    """Commands, folders, timeouts and memory may differ. The components' order deals the ranks."""
    components = {name: _portable(spec) for name, spec in run.components.items()}
    agreed = components, run.start, run.calendar, run.durability, *filter(None, [run.min_members])
    return xxhash.xxh3_64_hexdigest(msgspec.msgpack.encode(agreed))


def _portable(spec: ComponentSpec) -> dict[str, object]:
    """Give the keys that are set, so that a new key changes no run's fingerprint."""
    merges = sorted((spec.merges or {}).items())
    portable = replace(
        spec,
        command="",
        starts_ranks=msgspec.UNSET,
        het_group=msgspec.UNSET,
        cwd=msgspec.UNSET,
        env=msgspec.UNSET,
        detach_on_close=msgspec.UNSET,
        optional=msgspec.UNSET,
        lost_reads=msgspec.UNSET,
        ok_statuses=msgspec.UNSET,
        stalled=msgspec.UNSET,
        grids={},  # The ranks' grids are compared when they join.
        outputs={
            name: replace(output, fields=dict(sorted(output.fields.items())))
            for name, output in sorted(spec.outputs.items())
        },
        inputs={name: _portable_input(read) for name, read in sorted(spec.inputs.items())},
        merges=spec.merges and {n: replace(m, initial=basename(m.initial)) for n, m in merges},
    )
    return {key: value for key, value in asdict(portable).items() if value is not msgspec.UNSET}


def _portable_input(read: InputSpec) -> InputSpec:
    """A new machine has gained no vectors, but lists them. Only in totals is that a difference."""
    if read.reduce == "instant":
        vectors = read.vectors + (read.gained_vectors or ())
        read = replace(read, vectors=vectors, gained_vectors=msgspec.UNSET)
    files = {"weights": basename(read.weights), "initial": basename(read.initial)}
    fields = dict(sorted(read.fields.items()))
    return replace(read, fields=fields, drops_strays=msgspec.UNSET, **files)
