"""Arrays that are not numpy's, which share their memory through DLPack."""

import sys
from types import SimpleNamespace

import numpy as np
import pytest

import gridlink
from tests.support.arrays.dlpack import Tensor, links  # noqa: F401


def test_puts_and_gets_share_memory_or_say_why_not(links):  # noqa: F811
    a, b = links
    levels, own = [Tensor([[3, 4]]), Tensor([[5, 6]])], Tensor([[0, 0]])
    with pytest.raises(gridlink.UsageError, match=r'field "x".*CPU'):
        a.put("out", 0, {"x": Tensor([[1, 2]], device=2), "z": levels})
    a.put("out", 0, {"x": Tensor([[1, 2]], writable=False), "z": levels})
    with pytest.raises(gridlink.UsageError, match="read-only"):
        b.get("one", 0, out={"x": Tensor([[0, 0]], writable=False)})
    assert b.get("one", 0, out={"x": own})["z"].tolist() == [[[3, 4]], [[5, 6]]]
    assert own.values.tolist() == [[1, 2]]


def test_autograd_is_told_of_a_tensor_that_a_get_has_filled(links, monkeypatch):  # noqa: F811
    class Tracked(Tensor):
        def is_inference(self):
            return False

    (a, b), own, changed = links, Tracked([[0, 0]]), []
    autograd = SimpleNamespace(graph=SimpleNamespace(increment_version=changed.append))
    monkeypatch.setitem(sys.modules, "torch", SimpleNamespace(Tensor=Tracked, autograd=autograd))
    with pytest.raises(gridlink.Timeout):
        b.get("one", 0, timeout=0, out={"x": own})
    a.put("out", 0, {"x": np.ones((1, 2)), "z": np.ones((2, 1, 2))})
    b.get("one", 0, out={"x": own, "z": np.zeros((2, 1, 2))})
    assert changed == [own]


def test_pytorch(links):  # noqa: F811
    torch, (a, b) = pytest.importorskip("torch"), links
    x, own = torch.tensor([[1.0, 2.0]], requires_grad=True), torch.zeros(1, 2, dtype=torch.float64)
    a.put("out", 0, {"x": 2 * x, "z": torch.ones(2, 1, 2).permute(2, 1, 0)})
    loss = (x.double() * own).sum()
    b.get("one", 0, out={"x": own})
    assert own.tolist() == [[2, 4]]
    with pytest.raises(RuntimeError, match="inplace"):
        loss.backward()


def test_jax(links):  # noqa: F811
    jnp, (a, b) = pytest.importorskip("jax.numpy"), links
    a.put("out", 0, {"x": jnp.array([[1.0, 2.0]]), "z": jnp.ones((2, 1, 2))})
    with pytest.raises(gridlink.UsageError, match="read-only"):
        b.get("one", 0, out={"x": jnp.zeros((1, 2))})
    assert b.get("one", 0)["x"].tolist() == [[1, 2]]
