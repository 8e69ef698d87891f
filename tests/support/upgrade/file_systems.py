"""Makes an unpacked run look as if it came from another file system."""

from msgspec.structs import replace


def as_if_from_another_file_system(folder):
    """Unpacked on the one that it was made on, it would be a copy, with a recording of its own."""
    if (manifest := folder.manifest()).home:
        folder.write_manifest(replace(manifest, home=replace(manifest.home, device=0)))
