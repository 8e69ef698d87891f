# A manual that is understood at the first reading

## The problem

A reader who came new to 0.7.0 found the tutorial clear, and most other pages hard. Each fix had added a clause to the paragraph that teaches
the normal case, and a limit on the number of words had then squeezed the nouns out. "It may be one read early if the rank's brokers left `detach()`
unanswered" was true, and took three readings. The known issues were 2,417 of the README's 3,453 words. The three things that every user does, which are
chaining jobs, recovering and changing a run, had no page: their facts lay in `commands.md`, `clusters.md`, `promises.md` and `experiments.md`, with no example.

## The choices

| Question | Options | Choice |
| --- | --- | --- |
| Where do rare cases go? | In the paragraph, as before; dropped; in a table after the normal case | The table. A row has to name its situation, so "it" and "that" disappear. Dropping them would lose true limits |
| A budget of words? | Keep it; drop it | Dropped. The budget had caused the compression |
| *Cut*, *voter*, *near* and *far* | Rename them everywhere; only in the manual; keep them | Only in the manual. `gridlink cuts`, the key `votes` and stored file names are interfaces that scripts use. The price is two words for one thing, so the glossary has a column for the printed one |
| *Life* | "Incarnation"; keep it | Kept in the concepts and the architecture. The users' pages mostly say "before the crash" or "its earlier process", which needs no term |
| An example for each task | Three examples; one | One pair of models serves all three pages, so a failed run can be compared with an unbroken one, digit for digit |
| The promises' limits | After each promise, as `*Limit:*`; in a table for each group | The table. The promises can then be read through alone. The price is that a limit is a few lines from its promise |

## How the examples were checked

A test follows `chains.md` and then `changing-a-run.md` in one folder, as a reader would. The rest was run once, since a kill at "day 2" races with the
run's end on a loaded machine, and the fault tests cover the same ground without a race.

| Trial | Day 6's mean |
| --- | --- |
| One job, or a chain on one machine | 18.948289 |
| A chain of three jobs, on a Slurm of simulated nodes | The same |
| The atmosphere's node lost on day 3, with a spare | The same |
| The first node lost, so that the job was requeued | The same |
| One simulated machine's broker, ranks and data removed | The same |
| Every process killed, and the command given again | The same |
| Under `--share`, one machine killed, and its command given again with an empty folder | The same |

Running them showed things that no page had said. `link.times` needs `run.end` or `--for`. After a change of mask, the model must give its new cells a state.
A branch shares the parent's restart files unless the user copies them.

## Checking that nothing was lost

Every name in backticks and every figure with a unit in the old pages was searched for in the new ones. That finds a dropped key or limit, but not a changed meaning.
Where an old sentence could be read in two ways, the code or the bug's note decided: the rules of vouching, the checks of dates, and a stand-in's last mean.
`tests/test_links.py` checks each link and anchor, since moving a section had been the easiest way to break the manual unseen.

## A trial by a new reader

A reader (a model) new to the project was given the README, `docs/` and the examples that they link, and no source. It wrote its own models: a slab ocean
of five ranks on an equal-area grid that begins at 280° W, and an energy-balance atmosphere on a Gaussian grid that runs north to south.

| Task | Result |
| --- | --- |
| Couple both ways, with a mean, a lag and a change of units | Ran at the first try. The heat sent and received agreed to 1e-12 at all 47 reads |
| A chain of three jobs, on a Slurm of six simulated nodes | Ran at the first try, and printed the digits of one unbroken job |
| Lose the node that had the atmosphere and two ocean ranks, on day 2 | The spare took over. All six restart files of day 6 equal the unbroken run's, byte for byte |
| Move the coast both ways between two jobs | Ran, after one job in which `--remask` was left out on purpose |
| Three members, archived on pressure levels and at stations | Ran at the first try, with the values that the formulas give |

Nothing stopped the reader for good. These things made it guess, or doubt a right result:

| What it met | What changed |
| --- | --- |
| Without `--remask`, the job restarted the model twice, waited 30 s, blamed a healthy node and used up the spare. The remedy was in the tracebacks only | A join with other masks, cells or grids now ends the job at once, and the verdict names the options. Other `ConfigError`s are still retried, since they were not all shown to recur |
| The remedy read "give `gridlink up` or `run` --remask" | It is a sentence now |
| Found while checking that fix: if a partner makes a step in the failed job, the next job is refused even with `--remask`. The refusal said "stands level", and gave its advice twice | The message is rewritten, and the manual says to rewind first. An automatic rewind was not tried: it would forget saved steps unasked |
| The first read after the new coast had 5% more heat than was sent | It is right. A separate computation from the overlaps, with the old coast's fluxes, gives the received sum to the last digits. The manual now warns of it |
| The recovery printed three `PeerLost` tracebacks, which the manual's example does not have | The manual says that they belong to it |
| Which sums should agree, when a coastal cell is partly sea | The tutorial says |
| Whether a field that was read before a checkpoint comes again in the next job | It does not, and `chains.md` says so |
| How to run `doctor` "in a job", and whether its `CHANGE mpirun` matters to models without MPI | `chains.md` has the command and the answer |
| `check` listed a later `run.end` once more for each output, under a key that no run file has | It lists it once |
| An archive of two pressure levels also had an unused axis `level_4`, as did a station file with no levels at all | Only documented. Removing it would move the bytes of files that a stopped run has half written |

Two messages were read twice, and were left. "Restarting ebm, whose ranks on another machine start again" is said of a model whose node was lost.
"The saved steps of slab, ebm are served once their ranks join again", from `check`, asks nothing of the user but sounds as if it did.
