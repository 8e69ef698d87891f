# A setting is obeyed or refused

**Problem.** An independent tester (a model) found three settings that were taken and not obeyed. Beside `weights`, `method = "conservative"` delivered
nine times a shower's rain. `vectors` and `weight_by` paired levels in opposite orders. Runoff through `strays` arrived as 12 to 33% of the water without
`normalize = "cell"`. Reading every key against the others found more.

**Two kinds.** Where the remedy leaves the resolved run as it was, the reader refuses, and a stored run goes on once its file is mended: `method` beside a map,
`difference = false` against the output's, and a missing `normalize`.

For the others the remedy is an edit: unlike levels, a scalar's `fill`, `conservative2` for only extensive fields, and a budget's
fraction that no field counts over. The first idea was to refuse these in the reader too. But a run with no shared folder takes no edits, and some edits say "first run it as it
was". So they are refused for a new run, an edit and a guest, and a run that has one already goes on with a warning. A seed that has lost its folder cannot tell, and refuses.

**Maps.** Whether `normalize` was stated is known only to the reader. Storing it would change the hashes that name archives. So the reader is given a function that judges
the whole map, and the refusal comes before any broker starts. A runoff map with no corners and no row above 1 cannot be told from a coast.

**Refusals that were built and taken out.** `method` for scalars stopped 15 tests, and every method does copy a scalar. `delivery = "direct"` for a time reduction changes no value,
and the manual has always said that such inputs are bundled.

A second reader (a model) took out more. A refusal stays only where the values would differ from what the setting asks for.

- `cwd`, `env` and `starts_ranks` with no `command`. Nobody could comment a command out to start it in a debugger, and `gridlink up` never applies them anyway.
- `grid` for scalars. Programs that build one input for each output give it, as Gridlink's own archiver and viewer do.
- `initial` with no lag or window. The manual has it answer earlier times of an input that an edit adds, which 0.5.0 did.
- The same levels in other units, such as hPa and Pa. They are now converted before they are compared.
