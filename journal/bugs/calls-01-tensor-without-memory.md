# A distributed tensor was put as uninitialised memory

`calls/01`

**Found by** an independent tester (a model) of the client libraries.

**How it showed.** A put of a `DTensor`, a collective's result or a zero gradient was acknowledged, and read as whatever
numpy had freed last. As `out`, such a tensor stayed unfilled.

**Cause.** They export a null address through DLPack, for which numpy allocates fresh memory.

**Fix.** A view that owns its memory is refused, from any library. So is a tensor's view that does not lie in its
storage: a slice of a wrapper exports its offset as its address, which the first rule would miss. The message names the
call that gives a plain tensor.

**Cost.** A few calls for each tensor. numpy's arrays pay nothing.

**Test.** tests/bindings/test_arrays_without_memory.py. It forges such capsules, so it needs no PyTorch. With PyTorch
installed it also tries the true tensors and each remedy.

**Weighed.** `tensor.numpy()` in place of DLPack. It would forbid the model to resize that storage afterwards.
