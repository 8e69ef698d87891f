"""Every shard is sent all the couplings at once, each with its producer's whole output."""

import pytest

from gridlink.config import runfile
from gridlink.errors import ConfigError

INPUTS = {f"i{k}": {"from": "ocean.out", "fields": ["f0"]} for k in range(128)}


def run_file(readers):
    fields = "".join(f'fields.f{k} = {{ units = "{"m" * 20}" }}\n' for k in range(1024))
    inputs = "".join(f'{name} = {{ from = "ocean.out", fields = ["f0"] }}\n' for name in INPUTS)
    text = f"[components.ocean]\nranks = 1\n[components.ocean.outputs.out]\nevery = 1\n{fields}"
    for k in range(readers):
        text += f"[components.c{k}]\nranks = 1\n[components.c{k}.inputs]\n{inputs}"
    return text


def test_a_run_file_is_refused_if_they_would_not_fit():
    assert len(runfile.parse(run_file(2)).components) == 3
    with pytest.raises(ConfigError, match=r"Split ocean\.out"):
        runfile.parse(run_file(14))


def test_so_is_a_guest(monkeypatch):
    run = runfile.parse(run_file(1))
    runfile.guest(run, "viewer", 1, INPUTS)
    monkeypatch.setattr(runfile, "MAX_COUPLING_BYTES", runfile._size(run.components).total())
    with pytest.raises(ConfigError, match=r"Split ocean\.out"):
        runfile.guest(run, "viewer", 1, INPUTS)
