"""Arrays that export a null address through DLPack, as PyTorch's distributed tensors do."""

import ctypes
from types import SimpleNamespace

import numpy as np
import pytest

from gridlink import UsageError
from tests.support.arrays.dlpack import Tensor, links  # noqa: F401

# ruff: noqa: F811
LEVELS = np.ones((2, 1, 2))
pointer_in = ctypes.PYFUNCTYPE(ctypes.c_void_p, ctypes.py_object, ctypes.c_char_p)(
    ("PyCapsule_GetPointer", ctypes.pythonapi)
)


class Hollow(Tensor):
    """Its capsule is a true one, but for the address with which a DLTensor begins."""

    address = None

    def __dlpack__(self, **options):
        capsule = self.values.__dlpack__()
        ctypes.c_void_p.from_address(pointer_in(capsule, b"dltensor")).value = self.address
        return capsule


class SliceOfHollow(Hollow):
    address = 16

    def untyped_storage(self):
        return SimpleNamespace(data_ptr=lambda: 0, nbytes=lambda: 32)


class Unversioned(Tensor):
    """As PyTorch's were until 2.9. numpy takes such an array for read-only."""

    def __dlpack__(self, **options):
        return self.values.__dlpack__()

    def untyped_storage(self):
        return SimpleNamespace(data_ptr=lambda: self.values.ctypes.data, nbytes=lambda: 16)


def is_refused_and_then_taken(links, hollow, remedy, t=0):
    a, b = links
    with pytest.raises(UsageError, match="no memory of its own"):
        a.put("out", t, {"x": hollow(), "z": LEVELS})
    with pytest.raises(UsageError, match="no memory of its own"):
        a.put("out", t, {"x": LEVELS[0], "z": [LEVELS[0], hollow()]})
    a.put("out", t, {"x": remedy(hollow()), "z": LEVELS})
    with pytest.raises(UsageError, match="no memory of its own"):
        b.get("one", t, out={"x": hollow()})
    return b.get("one", t)["x"].tolist()


@pytest.mark.parametrize("kind", [Hollow, SliceOfHollow])
def test_a_null_address_is_neither_put_nor_filled(links, kind):
    assert is_refused_and_then_taken(links, lambda: kind([[1, 2]]), lambda x: x.values) == [[1, 2]]


def test_a_tensor_is_filled_whatever_its_version_of_dlpack(links):
    (a, b), own = links, Unversioned([[0, 0]])
    a.put("out", 0, {"x": Unversioned([[1, 2]]), "z": LEVELS})
    b.get("one", 0, out={"x": own})
    assert own.values.tolist() == [[1, 2]]


def test_pytorchs_own(links, monkeypatch, request):
    torch = pytest.importorskip("torch")
    from torch import distributed
    from torch.distributed._functional_collectives import all_reduce
    from torch.distributed.tensor import Replicate, distribute_tensor, init_device_mesh

    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    distributed.init_process_group("gloo", store=distributed.HashStore(), rank=0, world_size=1)
    request.addfinalizer(distributed.destroy_process_group)
    mesh, x = init_device_mesh("cpu", (1,)), torch.tensor([[1.0, 2], [3, 4]], dtype=torch.float64)
    leaf, whole = x[:1].clone().requires_grad_(), distribute_tensor(x, mesh, [Replicate()])
    for hollow, remedy, values in (
        (lambda: whole[:1], lambda x: x.to_local(), [1, 2]),
        (lambda: whole[1:], lambda x: x.to_local(), [3, 4]),
        (lambda: all_reduce(x[1:].clone(), "sum", mesh), lambda x: x.wait(), [3, 4]),
        (lambda: torch.autograd.grad(leaf.sgn().sum(), leaf)[0], lambda x: x.clone(), [0, 0]),
    ):
        t = links[0].next_time("out")
        assert is_refused_and_then_taken(links, hollow, remedy, t) == [values]
