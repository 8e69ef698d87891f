# Two leads in regridding that were no bugs

**Bilinear values from an archive of the FGOALS grid differ from the file's.** Onto 1° they differ in 27 cells, by up to 0.9 K.
Each is at a coast, where a target takes the source that it overlaps most, and overlaps two alike to rounding. The archive turns
the corners anticlockwise, which changes the last bits, and so the choice. Both values are as the manual says. A tolerance, with ties
to the lowest index, would make them agree, but would change the coastal values of runs under way by as much. It was not made.

**An extensive field's fraction ignores `areas = "model"`.** That setting puts its correction into the fraction so that value ×
fraction × the model's area is conserved. An extensive field conserves its plain sum, which needs none, and its fraction is the
valid share of the cell. The manual now says so.
