"""A job of a chain ends where the puts that are read ahead are due, if its length allows that."""

import pytest

from gridlink.cluster.jobs import settle
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.config.runfile import load
from gridlink.wire import messages as m

RUN = """
[components.air]
ranks = 1
checkpoint_every = 6
outputs.rain = {{ every = 4, fields = ["x"] }}
[components.ocean]
ranks = 1
checkpoint_every = 6
inputs.rain = {{ from = "air.rain", every = 1, between = "{}" }}
"""


@pytest.mark.parametrize(
    ("between", "cut", "length", "end"),
    [
        ("linear", 6, 12, 12),
        ("linear", 12, 12, 24),
        ("linear", 6, 24, 24),
        ("linear", 0, 18, 18),
        ("hold", 6, 12, 18),
    ],
)
def test_a_broken_job_does_not_shift_the_chain(tmp_path, monkeypatch, between, cut, length, end):
    (file := tmp_path / "run.toml").write_text(RUN.format(between))
    monkeypatch.setattr(ClusterMetadata, "last_cut", lambda _: cut)
    assert settle(ClusterMetadata(load(file)), m.BeginJob(1, length, True)).end == end
