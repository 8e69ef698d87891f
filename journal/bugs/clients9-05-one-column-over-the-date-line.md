# One column over the date line stood for the rest of the circle

`clients9/05`, `clients9/13`

**Found by** an independent tester (a model) of the clients.

**How it showed.** `Grid.rectilinear([160, -150], [-5, 5])` read the mean of the other 310°.

**Cause.** A jump is seen only where edges do not run one way, and two edges always do.

**Fix.** `join` refuses one column whose edges fall by less than 360°, unless its centre is given. The message has both readings as rising edges. Taking the short way would
have changed a westward column in silence. The refusal is `join`'s and not the grid's, so that a run that was begun on such a grid goes on, with a warning.

**A wrong guess.** At first only a fall of over 180° was refused. The same tester showed that the Pacific, as `[100, -70]`, falls by less (`clients9/13`).

**Cost.** A new run needs rising edges for a single column, even one that was meant to run west, as `[10, 0]`. 0.4.0's manual allowed that, so the changelog has the upgrade step.

**Tests.** `tests/runs/test_one_column.py`.
