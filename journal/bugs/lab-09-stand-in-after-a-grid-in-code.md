# A stand-in could not follow a model whose grid was made in code

`lab/09`

**Found by** an independent tester (a model) of a lab's workflows.

**How it showed.** "Another grid needs a new run", though the cells were the same.

**Cause.** A grid that spells out its default centres or areas has another digest.

**Fix.** A refused join takes the stored grid if the two differ only in that. A stand-in also takes the stored areas in
place of its files'.

**Cost.** None to speak of.

**Test.** tests/bindings/test_stand_in_in_a_chain.py.
