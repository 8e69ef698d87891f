# The forcing fixes on real files

The reference grids and trap files were opened as forcing with 0.4.0 and with the fixes: up to three variables of each
file with a field on it, and those with a time also under `--cycle 1y`. Values were compared at days 0, 20 and 200.

All 69 cases agree. Fourteen are read, with the same bits. The others are refused by both, in messages that begin
alike. Most are not fields, but a mesh's own arrays. The rest are one month given as a yearly cycle, CAM's means without
`--stamped`, levels that the trial's run file did not give, and faulty grids.

None of these files is a climatology, so that evidence is synthetic, after the layout that the report gives for CDO.
