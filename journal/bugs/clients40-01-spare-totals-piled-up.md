# Spare totals piled up on machines with a run folder each

`clients40/01`

**Found by** an independent tester (a model) of the clients and connectors. It came from the second fix of parts9/04.

**How it showed.** With `--monthly` on several ranks, two of three machines had 119 copies of their totals after 120 days.

**Cause.** Only the rank that publishes dropped copies, and it sees only its own machine's folder.

**Fix.** On such a folder, every rank drops them once the read is published.

**Cost.** Once copies gather, each of those ranks asks for the cuts at each read. It was not timed.

**Test.** `test_every_machine_drops_its_own_copies_of_the_totals` in tests/launch/test_archives_of_machines_apart.py, which was seen to fail without it.
