# A second guest on another grid ended the first

`connectors/04`, `record/11`

**Found by** the independent testers (models) of the connectors, and of the record of clients' calls.

**How it showed.** The second was refused, after its claim had ended the first one's life.

**Cause.** The coordinator compared only the guests' inputs.

**Fix.** A guest's request has the digest of its rank's grids and cells. If that differs, it gets a number.

**Cost.** 16 bytes for each rank of a guest.

**Test.** `tests/runs/test_guests.py`, `test_a_guest_that_attaches_again_takes_its_own_place`, which had pinned the
refusal.
