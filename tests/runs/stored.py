"""Folders as a release left them, kept as archives beside the tests."""

import tarfile
from pathlib import Path

HERE = Path(__file__).parent
RUN_FOLDER = ("run.json", "stopped", "cluster.sqlite*", "data")


def pack(folder, archive, patterns=RUN_FOLDER):
    with tarfile.open(archive, "w:gz") as tar:
        for pattern in patterns:
            for path in folder.glob(pattern):
                tar.add(path, path.name)


def unpack(archive, folder):
    with tarfile.open(HERE / archive) as tar:
        tar.extractall(folder)
