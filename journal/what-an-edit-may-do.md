# What an edit may do

An edit of the run file kept what the old plan needed, and filled whatever else the new plan needed with invalid cells. A list of
forbidden edits guarded that, so each forgotten case gave wrong values in silence.

Now an edit is checked against what is really kept, before anything changes.

- A feed says from which read it is whole (`whole_from`). The mark travels through carryovers, joins and rewinds, and a cut
  before it is served from its own copy or not at all.
- `outline` gives the state that ranks will have once they take a carryover. So a second edit, with no job between, is checked
  as the first is, and cuts are judged by the new run file with the brokers' own code.
- `check --dir` runs the same `prepare` as the job.

| Option | Outcome |
| --- | --- |
| Keep every cell's steps, needed or not | Ruled out: every run would pay for a rare edit |
| Refuse each edit that may need more cells | Too strict. At a cut, even unneeded ranks have a copy, so that is used |
| Note the first whole read in the component's record | Ruled out: a rewind or a cut's copy would have to correct it. In the feed it follows by itself |
| Two marks, for cells that nobody needs and for cells of a consumer rank that is ahead | One is enough. A rank keeps what the next cut needs, so the mark costs only cuts between the slowest and the fastest rank |
| Refuse an edit of an inexact model that is past its checkpoint | Ruled out: `ranks` could not change after a time limit. The carryover tells the next join instead |
| Give `budget` versions, as fields have | A new feature. The edit is refused inside a window |
