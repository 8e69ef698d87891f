"""What a put's arrays become, and totals over time."""

import numpy as np
import pytest

from gridlink.config.spec import ComponentSpec, FieldSpec, OutputSpec, ReadField
from gridlink.errors import UsageError
from gridlink.plan.packing import Packer
from gridlink.plan.pieces import PieceWriter, fold
from gridlink.plan.registration import register
from tests.support.plan.exchange import Exchange, couple, globe

INDEX = np.arange(24).reshape(4, 6)
SEA, HALO = INDEX % 5 != 0, INDEX % 6 == 1
OUTPUT = OutputSpec(
    every=1, fields={"sst": FieldSpec(), "ice": FieldSpec(dtype="float32", levels=3)}
)
PUT = {"sst": INDEX * 1.0, "ice": np.stack([INDEX] * 3).astype(np.float32)}


def piece(junk=0, **changes):
    spec = ComponentSpec(ranks=1, outputs={"out": OUTPUT})
    writer = PieceWriter(OUTPUT, register(spec, {"": globe(6, 4, SEA)}, {"": INDEX}, {"": HALO}))
    out = np.full(writer.capacity, junk, np.uint8)
    fields = {name: value for name, value in (PUT | changes).items() if value is not None}
    return out[: writer.write(fields, out, [])[0]].tobytes()


@pytest.mark.parametrize(
    "sst",
    [
        np.where(SEA & ~HALO, INDEX, np.nan),
        np.ma.MaskedArray(INDEX * 1.0),
        np.ma.MaskedArray(INDEX * 1.0, ~SEA | HALO),
        np.ma.MaskedArray(np.asfortranarray(INDEX * 1.0), np.asfortranarray(~SEA)),
        np.repeat(INDEX * 1.0, 2, axis=1)[:, ::2],
        INDEX.astype(">f8"),
        INDEX.astype(np.float32),
        INDEX,
        INDEX.tolist(),
    ],
)
def test_the_same_valid_values_give_the_same_bytes_in_any_form(sst):
    assert piece(junk=0xFF, sst=sst) == piece()


@pytest.mark.filterwarnings("error")
def test_what_invalid_cells_hold_never_enters_a_piece():
    invalid = np.stack([INDEX == 2, INDEX < 0, INDEX == 2])
    first, second = (
        piece(
            junk, ice=np.ma.MaskedArray(np.where(invalid, fill, PUT["ice"].astype(float)), invalid)
        )
        for junk, fill in ((0, np.nan), (0xFF, 1e300))
    )
    assert first == second != piece()


def test_planes_that_are_invalid_alike_share_one_mask():
    def size(*cells):
        return len(piece(ice=np.ma.MaskedArray(PUT["ice"], [cell == INDEX for cell in cells])))

    assert len(piece()) < size(2, 2, 2) == size(2, 0, 2) < size(2, 3, 2) < size(2, 3, 4)


@pytest.mark.parametrize(
    ("changes", "message"),
    [
        ({"sst": np.zeros((3, 6))}, r'"sst" has shape \(3, 6\), .* shape \(4, 6\)'),
        ({"sst": np.zeros((6, 4))}, r'"sst" has shape \(6, 4\), .* \(4, 6\)\. Transpose'),
        ({"sst": np.zeros(24)}, r'"sst" has shape \(24,\)'),
        ({"ice": np.zeros((4, 6))}, r"with 3 levels it must have \(3, 4, 6\)"),
        ({"sst": INDEX * 1j}, "must hold real numbers"),
        ({"sst": [[1], [1, 2]]}, '"sst" is not an array'),
        ({"sst": None}, '"sst" is missing'),
        ({"sstt": INDEX}, 'no field "sstt". Did you mean "sst"'),
    ],
)
def test_a_wrong_field_is_refused_with_its_name(changes, message):
    with pytest.raises(UsageError, match=message):
        piece(**changes)


@pytest.mark.parametrize(
    ("reduce", "weight"), [("mean", ""), ("mean", "w"), ("min", ""), ("max", "")]
)
def test_a_total_has_the_same_bytes_however_its_window_is_batched(reduce, weight):
    fields = {"a": FieldSpec(levels=3), "b": FieldSpec(dtype="float32"), "w": FieldSpec()}
    reads = {"a": ReadField(source="a", weight_by=weight), "b": ReadField(source="b")}
    coupling, random = couple(fields, reads, 5, reduce=reduce), np.random.default_rng(0)
    exchange = Exchange(coupling, globe(7, 5), globe(3, 2))

    def noise(*shape):
        return np.ma.MaskedArray(
            random.random(shape), random.random(shape) < random.choice([0, 0.4])
        )

    pieces = [
        exchange.piece(0, {"a": noise(3, 35), "b": noise(35), "w": noise(35)}) for _ in range(5)
    ]
    whole = fold(coupling, None, pieces)
    for cut in range(1, 5):
        begun = fold(coupling, None, pieces[:cut])
        before = begun.tobytes()
        assert fold(coupling, begun, pieces[cut:]).tobytes() == whole.tobytes()
        assert begun.tobytes() == before
    with pytest.raises(ValueError, match="another window"):
        Packer(coupling, exchange.schedules["s0"].tables["s0"]).pack({0: begun})


@pytest.mark.parametrize("kind", [KeyError, TypeError, IndexError])
def test_the_error_of_a_lazy_mapping_is_raised_as_it_is(kind):
    class Lazy(dict):
        def __getitem__(self, name):
            raise kind("the model's own")

    spec = ComponentSpec(ranks=1, outputs={"out": OUTPUT})
    writer = PieceWriter(OUTPUT, register(spec, {"": globe(6, 4, SEA)}, {"": INDEX}, {"": HALO}))
    with pytest.raises(kind, match="the model's own"):
        writer.write(Lazy(PUT), np.zeros(writer.capacity, np.uint8), [])
