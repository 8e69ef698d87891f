# No get could fill a tensor under numpy before 2.2.5

`outside/09`

**Found by** an independent tester (a model) of Gridlink's surroundings.

**How it showed.** `get(out=tensor)` was refused as read-only.

**Cause.** numpy marks a view read-only unless both libraries speak a recent DLPack.

**Fix.** Every PyTorch tensor is writable, so its view is made so.

**Cost.** None to speak of.

**Test.** tests/bindings/test_arrays_without_memory.py.
