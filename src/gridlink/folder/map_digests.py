"""Notices a map file that was written anew between two jobs. That is an edit of `weights`.

Stored schedules have the old weights, and any that is computed again would have the new ones.
"""

from collections.abc import Collection
from functools import cache

import msgspec
import xxhash

from gridlink.config.coupling import couplings
from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.util.durable import write_whole
from gridlink.util.file_versions import Version, file_version
from gridlink.wire.folder import RunFolder

_FILE = "maps.json"


class _Map(msgspec.Struct):
    digest: str


def rewritten(run: RunSpec, folder: RunFolder) -> list[str]:
    """The inputs whose map file has other contents than in the last job."""
    old = _recorded(folder)
    return [k for k, new in _present(run, old).items() if new.digest != old.get(k, new).digest]


def in_words(keys: Collection[str]) -> list[str]:
    return [f"the map file of {key} has other contents" for key in keys]


def record(run: RunSpec, folder: RunFolder) -> None:
    """The maps that the job begins with. The large ones are indexed for its brokers."""
    old = _recorded(folder)
    if (new := _present(run, old)) != old:
        write_whole(folder.path / _FILE, msgspec.json.encode(new))
    for key, each in new.items():
        from gridlink.regrid.map_indexing import ensure_index

        ensure_index(folder.path, couplings(run.components)[key].input.weights, each.digest)


def copy(parent: RunFolder, branch: RunFolder) -> None:
    if known := _recorded(parent):
        write_whole(branch.path / _FILE, msgspec.json.encode(known))


def digests(folder: RunFolder) -> dict[str, str]:
    """By input, as they were when the job began."""
    return {key: each.digest for key, each in _recorded(folder).items()}


def _recorded(folder: RunFolder) -> dict[str, _Map]:
    """A run of an earlier release has none, and takes its maps as it finds them."""
    try:
        return msgspec.json.decode((folder.path / _FILE).read_bytes(), type=dict[str, _Map])
    except FileNotFoundError:
        return {}
    except ValueError as error:
        raise ConfigError(f"{folder.path / _FILE} is damaged ({error}). Remove it.") from None


def _present(run: RunSpec, old: dict[str, _Map]) -> dict[str, _Map]:
    """One that is gone counts as unchanged, as in an experiment that has been moved."""
    found = {}
    for key, coupling in couplings(run.components).items():
        if (path := coupling.input.weights) and (version := file_version(path)):
            found[key] = _Map(_digest(path, version))
        elif path and key in old:
            found[key] = old[key]
    return found


@cache
def _digest(path: str, _version: Version) -> str:
    """Each command reads the file once, since its size and date prove nothing."""
    digest = xxhash.xxh3_128()
    with open(path, "rb") as file:
        while block := file.read(1 << 20):
            digest.update(block)
    return digest.hexdigest()
