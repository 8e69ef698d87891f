# Second reading: forcing labels, and a stand-in's mask

The reader did not write the change. No fault test's limit, timing or seed was changed. The new tests of the question and of the check cannot pass
under 0.7.0, which has neither `--total` nor `MissingWords`, and stops in mid-job. They were read, and not run against it.

| Tests | Change | Verdict |
| --- | --- | --- |
| `known_issues/test_histories_of_cdo.py` | Moved to `test_totals_and_means.py` and `test_stale_labels.py` | Stricter: each case now also checks the value after the answer |
| `test_totals_and_means.py` | Verdicts from parsed operands became the question and then the value | As strict: `answered` checks exactly which options are asked for. The dropped histories tested the deleted parser. The mask from `timsum` needs no word again, as in 0.7.0 |
| `netcdf_files.dataset` and `uniform` | They label their records | Sound. Tests of unlabelled records now say `method=""` |
| `test_doubtful_input.py` | Two "contradicts" cases removed | Sound: the options overrule labels by design, and the values are tested |
| `test_missed_records.py`, `known_issues/test_missed_cells.py`, the sample tests | The stop in mid-job became "the values arrive" | Stricter for unchanged files. The rewritten file was tested with one rank only, which hid a wrong answer. A test of the other rank is added |
| `test_spreading_ice.py`, the last test | It lost the case of a late second rank | Weaker. The case is restored, for the job that widens the mask |
| `test_spreading_ice.py`, a stand-in that never joins | It expected the status 1 and all the reads | A race, since such a job now ends at once. Replaced: an optional stand-in gives 0 and all the reads, as the test first required, and any other gives 1 |
| `test_stand_in_rejoins.py` | Three tests lost their `fill` | Sound: the refusal now comes first. It has its own test with four kinds of reader, which also checks the values after `--remask` |
| The open bug of reads that are filled as in an unbroken run | Replaced by that test | Sound: no chain can match such a run |
