# A total is never lost unless the run file says so

**Problem.** Two land cells put 100 m³/s each, one of them lay on a masked cell of the sea, and the sea got 100. The job gave 0. The manual
said so, but nobody chose it: `strays` defaulted to `"drop"`. Two known bugs were of the same kind. A run of 0.4.0 lost such totals once a
later release had changed its weights, and `conserve` deleted up to 3% of a cell that a map had moved.

**Decision.** Such an input must state `strays`. No default is right. `"nearest"` would double a total that land and sea share, and would
bring a globe's rivers to a region's rim.

## Where it is found

| Option | Why not, or why |
| --- | --- |
| Raise in the planner, like its other refusals | Each shard plans alone. One with no coast would serve frames while another refused, and the run could then take no edit. A stored plan is never made again, so stored runs would escape. A shard is not even sent the sources under its masked cells |
| A note in the plan, with a new revision of all plans | Every stored run would be planned again. A run with no checkpoints that ended in a power cut would be refused, and no edit of a stored run could keep its plans |
| A search of its own before planning, on which all shards agree | Chosen. The coordinator records that it found nothing, so it runs once. A refusal is recorded for that job only, so the next job's run file can lift it |

The reports are those of the changeover of weights, and so are their rules: each is told again to a new coordinator, and counts only
under its own fence. `protocol/changeover.m` has no rule for the search. It only puts off planning, or refuses all gets, which that model
already allows. tests/simulator/test_strays_search.py strikes at each of its messages with a crash, a pause, a power cut and a new coordinator.

Until the search is over no shard subscribes, and the input counts as reaching every producer shard. So no producer releases a step. That
is what lets `"nearest"` be no edit before the first plan. It has to be: a refused job stops with its producers at uneven steps, where no
edit is allowed.

## What counts

A source is lost by the lesser of two areas: what lies on masked targets, and what unmasked targets do not get. The first spares regional
grids. The second spares masked copies of a column or a fold, whose originals may be in another shard, and maps that deliver their strays.
The allowance is a rim of 2e-4°, but at most a quarter of the cell, so that a lost cell of a metre is still found.

Many models give land to no rank. A rank that has the whole grid therefore registers the masked cells of one run of the grid.

At first that left three silent losses: registrations that an earlier release stored, ranks with only their own corners, and land with blank
corners. All three record the grid's shape, so the cells that no rank describes can be counted. Footprints cannot count them, since they
leave out masked cells, and readers may repeat cells. So one shard gathers all registrations, and only if cells are missing does it ask for
all sources. A rectilinear grid's edges say where the missing cells lie. On other grids they may lie anywhere, so any source that does not
arrive whole is a loss. That asks one word of a regional grid with such gaps, and of a stored run whose ranks list part of a grid with no
mask. Their registrations are those of the wrong use.

A mesh with no land cells was at first thought impossible to tell. The 7,153 cells of the MPAS ocean at 240 km have no mask and no gap in their
indices, and cover 70% of the globe. So has a stereographic grid of Antarctica, which covers 6%. But a region has no holes, and an ocean has islands.
`grids/islands.py` joins the edges that only one cell has into loops, and looks for one that goes clockwise round some area.

| Published grids with no mask | Has an island |
| --- | --- |
| MPAS at 240 km (its own file and a SCRIP copy), FESOM's pi mesh | Yes, in 6–15 ms |
| ICON, three cubed spheres, an overlap mesh, rotated Europe, stereographic Antarctica, T42 | No |

With an island, any source that does not arrive whole is a loss, as with unseen cells. The share of the globe that a mesh covers was rejected as a sign, since a
regional ocean has coasts too. A loop round a pole is no island, or a tropical channel would be asked. The cost is that one shard gathers any mesh
whose input has totals and no `strays`. Sending only each shard's rim would spare that, and needs a new query.

One case stays. A mesh of one basin with no island is registered with the same bytes whether its rim is a coast or an open boundary.
tests/known_issues/test_replays_and_totals.py has it.

The archiver's `--region` masks the cells round a region of a curved grid. We first missed that, and it would have been refused.

For `conserve`, [the earlier attempt](bugs/methods-08-conserve-after-a-runoff-map.md) was dropped because it refused sloppy maps, whose errors
at a coast are the same numbers as strays. They now need one word. The allowance for edges drawn as great circles stays. It is wide on
coarse grids: by our estimate about a tenth of a 7° source beside 15° targets. Slopes move weight between sources, so a second-order
map is judged by its targets: slopes add nothing to a row's sum. Such maps were at first not searched, though the rule of 3% had covered them.

Maps by ESMF (five methods, seven pairs of published grids), CDO 2.1.1 (five operators, three pairs) and TempestRemap (one) were tried with
`conserve`. None of the 65 was asked for `strays`.

A stand-in that throws its reads away is asked too. If it were not, a model that took its place on the same grid would never be.

**Cost.** One more round of queries and one record before the first plan of an input with totals and no `strays`. Its shards subscribe to
all producer shards, as under `bilinear`. A step costs no more.

**Tests.** tests/plan/test_lost_totals.py, tests/plan/test_conserve_after_routing.py and tests/runs/test_stating_strays.py.
