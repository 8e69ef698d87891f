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

One wart is left. A job that lacks `--remask` restarts the model twice before it fails, so the right message comes under several tracebacks.

## Checking that nothing was lost

Every name in backticks and every figure with a unit in the old pages was searched for in the new ones. That finds a dropped key or limit, but not a changed meaning.
Where an old sentence could be read in two ways, the code or the bug's note decided: the rules of vouching, the checks of dates, and a stand-in's last mean.
`tests/test_links.py` checks each link and anchor, since moving a section had been the easiest way to break the manual unseen.
