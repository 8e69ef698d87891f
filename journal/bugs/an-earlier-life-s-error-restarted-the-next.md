# An earlier life's error restarted a model that had finished

`jobs21/11`

**Found by** a fault test under load: `test_the_struck_component_restarts_on_each_spare_in_turn`, with `mpirun`, failed
once. It came from the notes that ranks leave of uncaught errors (`jobs21/03`), and was never released.

**How it showed.** After two nodes' losses the ocean finished with 0, and was restarted, as "its rank 0 had left on PeerLost".

**Cause.** A note named only its rank, and old ones were cleared at each start. The log shows no error of the last life, so
by inference a rank that had outlived its killed `mpirun` left its note after the next start.

**Fix.** A note names its start too, and counts only for that one.

**Cost.** None.

**Test.** `tests/launch/test_notes_of_earlier_lives.py`.
