# One column over the date line stood for the rest of the circle

`clients9/05`

**Found by** an independent tester (a model) of the clients.

**How it showed.** `Grid.rectilinear([160, -150], [-5, 5])` read the mean of the other 310°.

**Cause.** A jump is seen only where edges do not run one way, and two edges always do.

**Fix.** `join` refuses one column whose edges fall by between 180° and 360°, unless its centre is given. The message has both readings as rising edges. Taking the short way would
have changed a westward column in silence. The refusal is `join`'s and not the grid's, so that a run that was begun on such a grid goes on, with a warning.

**Cost.** A new run needs rising edges there.

**Tests.** `tests/runs/test_one_column.py`.
