# A negated PyTorch view was put with the opposite sign

`leads/05`

**Found by** a tester (a model) who followed up earlier leads.

**How it showed.** `z.conj().imag` held -2, and +2 arrived.

**Cause.** PyTorch keeps that sign as a flag, which DLPack does not carry.

**Fix.** A put resolves the flag. A get refuses such a tensor in `out`.

**Cost.** One copy of such a tensor.

**Test.** `tests/bindings/test_arrays_as_meant.py`, `test_a_negated_view_keeps_its_sign`, with a stand-in for the
tensor. The bug's script needs PyTorch, and was not run again.
