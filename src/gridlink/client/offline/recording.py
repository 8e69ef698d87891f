"""A recording's label: whose frames it holds, and which runs and edits it may go on with."""

import os
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec
import xxhash
from msgspec.structs import replace

from gridlink.client.getting.budgets import budgeted
from gridlink.config.coupling import Coupling, couplings, gets_of
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.upgrade.recordings import origins
from gridlink.util.durable import sync_folder, write_whole
from gridlink.wire.folder import RunFolder

FORMAT = 3
"""Format 1 has a rank's frames in one file, from time 0 on. Its checksums know only the time."""
BY_UMASK = 0o666
"""A recording holds no secret, and somebody else may be the one to replay it."""


class Era(msgspec.Struct, frozen=True):
    """The run before an edit that changed the times of some input's puts."""

    run: RunSpec
    until: dict[str, int]
    """For each such input, the first read that was not made under it."""


class Label(msgspec.Struct, frozen=True, kw_only=True):
    format: int
    component: str
    origin: str
    """Tells runs apart. It stays the same along a chain of jobs, and in a copy."""
    run: RunSpec
    digest: str = ""
    """Of `run` as it is written. The first release wrote none."""
    eras: tuple[Era, ...] = ()
    eras_digest: str = ""

    @property
    def begin(self) -> int:
        """The time from which the places of frames are counted."""
        return self.run.begin if self.format > 1 else 0


class _Written(msgspec.Struct):
    run: msgspec.Raw
    eras: msgspec.Raw = msgspec.Raw(b"[]")


def damaged(file: Path) -> ConfigError:
    return ConfigError(f"{os.path.normpath(file)} is damaged. Copy or record it again.")


def read_label(path: Path) -> Label:
    try:
        content = (path / "recording.json").read_bytes()
        label = msgspec.json.decode(content, type=Label)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise ConfigError(
            f"{path} holds no recording ({error}). Make one with `gridlink record`."
        ) from None
    if not 1 <= label.format <= FORMAT:
        raise ConfigError(f"{path} is in format {label.format}. Use the release that wrote it.")
    written = msgspec.json.decode(content, type=_Written)
    parts = (written.run, label.digest), (written.eras, label.eras_digest)
    is_sound = all(digest in ("", xxhash.xxh3_64_hexdigest(bytes(raw))) for raw, digest in parts)
    if not is_sound or label.component not in label.run.components:
        raise damaged(path / "recording.json")
    return label


def write_label(path: Path, folder: RunFolder, run: RunSpec, component: str) -> None:
    """Begin a recording, or check that the one here can go on with this run file."""
    origin = origins(folder)[0]
    path.mkdir(parents=True, exist_ok=True)
    with suppress(PermissionError):
        sync_folder(path.parent)
    label = Label(format=FORMAT, component=component, origin=origin, run=run)
    _write_first(path / "recording.json", _encoded(label))
    found = read_label(path)
    if found.origin not in origins(folder):
        raise _taken(path, "another run")
    if found.component != component:
        raise _taken(path, found.component)
    if _layouts(found.run, component) != _layouts(run, component):
        raise ConfigError(
            f"{path} was begun before the inputs of {component} were edited. Record into "
            "another folder."
        )
    if _budgets(found.run, component) != _budgets(run, component):
        raise ConfigError(
            f"{path} was begun before an edit of `budget`, `normalize`, `areas`, `vectors` or "
            "`extensive`, which change its budgets. Record into another folder."
        )


def follow_edits(path: Path, run: RunSpec, end_of: Callable[[Coupling], int]) -> None:
    """A replay follows the latest run file, as the model does, but reads keep their own times."""
    found = read_label(path)
    if found.run == _public(run):
        return
    old, new = (gets_of(each.components, found.component) for each in (found.run, run))
    until = {name: end_of(old[name]) for name in old if _times(old[name]) != _times(new[name])}
    eras = found.eras + (Era(found.run, until),) * bool(until)
    write_whole(path / "recording.json", _encoded(replace(found, run=run, eras=eras)), BY_UMASK)


def _times(coupling: Coupling) -> list[object]:
    return [(part.first, part.output.every) for part in coupling.each_part()]


def _taken(path: Path, whose: str) -> ConfigError:
    return ConfigError(
        f"{path} holds a recording of {whose}. Record into another folder, or move it away."
    )


def _public(run: RunSpec) -> RunSpec:
    """Without `env`, which may hold passwords, and which no replay needs."""
    components = {name: replace(spec, env=msgspec.UNSET) for name, spec in run.components.items()}
    return replace(run, components=components)


def _encoded(label: Label) -> bytes:
    run = _public(label.run)
    digest = xxhash.xxh3_64_hexdigest(msgspec.json.encode(run))
    of_eras = xxhash.xxh3_64_hexdigest(msgspec.json.encode(label.eras))
    return msgspec.json.encode(replace(label, run=run, digest=digest, eras_digest=of_eras))


def _write_first(file: Path, content: bytes) -> None:
    """Of all who write this file, the first stands."""
    if not file.exists():
        draft = file.with_name(f".{os.urandom(8).hex()}")
        write_whole(draft, content, BY_UMASK)
        try:
            with suppress(FileExistsError):
                os.link(draft, file)
        finally:
            draft.unlink()
        sync_folder(file.parent)


def _layouts(run: RunSpec, component: str) -> dict[str, object]:
    return {
        name: (
            (run.begin, each.input.every, each.input.lag, each.input.reduce),
            {n: (spec.dtype, spec.planes, spec.units) for n, spec in each.fields.items()},
            {
                (n, field.levels.wanted)
                for part in each.each_part()
                for n, field in part.input.fields.items()
                if field.levels
            },
        )
        for name, each in gets_of(run.components, component).items()
    }


def _budgets(run: RunSpec, component: str) -> set[tuple[object, ...]]:
    """All that a replay needs to work out a budget. The label has it once, for every frame."""
    inputs = (
        each for each in couplings(run.components, False).values() if each.consumer == component
    )
    return {
        (each.name, name, bool(field.extensive), each.input.normalize, each.input.areas)
        for each in inputs
        for name, field in budgeted(each).items()
    }
