# A setting is obeyed or refused

**Problem.** An independent tester (a model) found three settings that were taken and not obeyed. Beside `weights`, `method = "conservative"` delivered
nine times a shower's rain. `vectors` and `weight_by` paired levels in opposite orders. Runoff through `strays` arrived as 12 to 33% of the water without
`normalize = "cell"`. Reading every key against the others found more.

**Two kinds.** Where the remedy leaves the resolved run as it was, the reader refuses, and a stored run goes on once its file is mended: `method` beside a map,
`grid` for scalars, `difference = false` against the output's, a missing `normalize`, and `cwd`, `env` or `starts_ranks` with no command.

For the others the remedy is an edit: unlike levels, an `initial` that no read uses, a scalar's `fill`, `conservative2` for only extensive fields, and a budget's
fraction that no field counts over. The first idea was to refuse these in the reader too. But a run with no shared folder takes no edits, and some edits say "first run it as it
was". So they are refused for a new run, an edit and a guest, and a run that has one already goes on with a warning. A seed that has lost its folder cannot tell, and refuses.

**Maps.** Whether `normalize` was stated is known only to the reader. Storing it would change the hashes that name archives. So the reader is given a function that judges
the whole map, and the refusal comes before any broker starts. A runoff map with no corners and no row above 1 cannot be told from a coast.

**Refusals that were built and taken out.** `method` for scalars stopped 15 tests, and every method does copy a scalar. `delivery = "direct"` for a time reduction changes no value,
and the manual has always said that such inputs are bundled.
