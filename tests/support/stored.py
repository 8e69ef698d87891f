"""Folders as a release left them, kept as archives in `tests/stored/`."""

import tarfile
from pathlib import Path

HERE = Path(__file__).parents[1] / "stored"
RUN_FOLDER = ("run.json", "stopped", "cluster.sqlite*", "data")


def pack(folder, archive, patterns=RUN_FOLDER):
    with tarfile.open(archive, "w:gz") as tar:
        for pattern in patterns:
            for path in folder.glob(pattern):
                tar.add(path, path.name)


def unpack(archive, folder):
    with tarfile.open(HERE / archive) as tar:
        tar.extractall(folder)
