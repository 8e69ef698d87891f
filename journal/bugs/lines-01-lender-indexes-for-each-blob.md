# A crash during a move stalled the shard for an hour

`lines/01`

**Found by** an independent tester (a model) of the path of a put and a get.

**How it showed.** A new holder borrowed about ten of 30,000 pieces a second.

**Cause.** The lender encoded and indexed its whole shard for each piece.

**Fix.** It makes its index once an epoch. The script, with its set-up, now takes 16 s. Pieces are still asked for one by one, but many at a
time.

**Cost.** The lender keeps the index until it lets go of the shard.

**Test.** `tests/simulator/test_lenders_and_totals.py`: `test_a_lender_goes_through_its_shard_once`.

**Left.** A lender does not spill. It does not grow either.
