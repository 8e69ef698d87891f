# A rewind took away the files of an input whose name extends another's

`connectors/02`, `specs/06`

**Found by** an independent tester (a model) of the connectors, and another.

**How it showed.** All files of `temp_2000m` went to `rewound/`.

**Cause.** The glob for `temp` matched them, and 2000 passed for their year.

**Fix.** An input's files are matched by the whole form of their names, negative years included.

**Cost.** None.

**Test.** `tests/apps/test_archive_histories.py`, `test_a_rewind_leaves_alone_an_input_whose_name_extends_anothers`.
