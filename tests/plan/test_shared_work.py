"""Inputs between the same two grids compute their weights once."""

from unittest.mock import Mock

import numpy as np

from gridlink.config.spec import FieldSpec, ReadField
from gridlink.plan import weighting
from gridlink.plan.shared_work import SharedWork
from tests.support.grids import shapes
from tests.support.plan.exchange import Exchange, couple

SOURCE, TARGET = shapes.rotated(12), shapes.regular(8)


def test_only_like_weights_are_shared_and_each_input_keeps_its_bits(monkeypatch):
    like = [(couple(), SOURCE), (couple(normalize="covered", delivery="bundled"), SOURCE)]
    like.append((couple({"f": FieldSpec(dtype="float32")}, fill="nearest"), SOURCE))
    unlike = [
        (couple(), shapes.with_land(SOURCE)),
        (couple(), shapes.rotated(12, (30, 41))),
        (couple(reads={"f": ReadField(source="f", method="bilinear")}), SOURCE),
        (couple({"f": FieldSpec(extensive=True)}, drops_strays=True), SOURCE),
    ]

    def frame(coupling, source):
        values = np.sin(np.arange(source.size), dtype=coupling.output.fields["f"].dtype)
        return Exchange(coupling, source, TARGET).frames({"f": values})[0]["f"].tobytes()

    alone = [frame(*each) for each in like + unlike]
    monkeypatch.setattr(weighting, "weights", Mock(wraps=weighting.weights))
    with SharedWork().in_use():
        assert [frame(*each) for each in like + unlike] == alone
    assert weighting.weights.call_count == 1 + len(unlike)
