# Dates in messages, and whose a file is

**The problem.** Errors said `t=108000`, and an archive's files did not say which run had written them.

## Dates

About a hundred messages, in sixty files, give a model time. Most are made where the calendar is unknown, and some travel as text
from a broker to a rank.

| Option | Outcome |
| --- | --- |
| A function at each message, which is given the run | Sixty files change, and each new message may forget it |
| The same, with the run in a global | A process may have links to several runs, as notebooks and the tests do |
| **One rule on the text, where it leaves Gridlink** | Chosen. A link's errors and warnings, a command's errors and log, a broker's log and `status` pass through `with_dates` |

The rule must leave other people's words alone. A model's output is indented in a crash report, and a user's text is in quotes, so it
skips both. It also skips a time that has its date, since a rank's error may pass through it again in the supervisor.

The supervisor reads the time of a fatal call from a rank's last words. Its pattern wanted `t=60)`, and would silently have found no
time in a dated run. It now takes both forms, and has a test.

## Attributes

**A wrong guess: they hold from the next file.** The first build did that. In the acceptance story the model failed so early that
the archiver had written nothing. The next job then gave the mended model's commit to the days that the old one had computed.
So a start that changes the attributes now records the old ones with the run's last cut, and a file goes by its last put. A later
rewind takes that time back. Machines that share no folder have no such record, and keep the simple rule.

| Where they are added | Outcome |
| --- | --- |
| By the rank that publishes, to the finished file | Nothing to agree on. But netCDF-3 files would be copied once more, to make room |
| Room of a fixed size in each header | A limit on the attributes, and waste in each small file |
| **In the header that every rank works out** | Chosen. They are spliced into the library's image, so a second set costs no second look at the grid. The growth counts as padding, so an earlier release's drafts still fit. Machines must agree on them |

A file used to contradict its repeat if any byte differed. A new release or a copy's new identity would then have moved good files to
`rewound/`. The comparison now passes over these attributes, and the first file stays.

Two runs' files no longer have the same bytes. Tests that compared those now compare every variable's bits and every other attribute.
`xarray.combine_by_coords` refuses files whose attributes differ, unless it is given `combine_attrs`. `open_mfdataset` does not.
