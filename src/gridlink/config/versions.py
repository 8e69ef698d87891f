"""An input whose fields were edited. Frames that begin before the edit have the earlier ones.

Brokers and the assembler know nothing of this. They serve the fields of all the versions at once.
"""

from msgspec import UNSET
from msgspec.structs import replace

from gridlink.config.spec import InputSpec, ReadField, Version


def explicit_fields(read: InputSpec) -> dict[str, ReadField]:
    """With all that decides each field's values, and may differ between fields."""
    if read.merge_begins is not UNSET:  # Only the merged result is filled.
        return read.fields
    return {name: replace(field, fill=read.fill_of(name)) for name, field in read.fields.items()}


def version_at(read: InputSpec, put: int) -> Version | None:
    """Of a frame whose window begins at this put, unless it has the present fields."""
    return next((version for version in read.versions or () if put < version.until), None)


def with_all_versions(read: InputSpec) -> InputSpec:
    fields, pairs = dict(read.fields), read.gained_vectors or ()
    for version in read.versions or ():
        names = version.served
        fields |= {names[n]: field for n, field in version.fields.items() if names[n] != n}
        pairs += tuple((names[x], names[y]) for x, y in version.vectors if names[x] != x)
    return replace(read, fields=fields, gained_vectors=pairs or UNSET) if read.versions else read


def as_version(read: InputSpec, version: Version) -> InputSpec:
    vectors = version.vectors
    return replace(
        read, fields=version.fields, vectors=vectors, gained_vectors=UNSET, versions=UNSET
    )
