# Second reading: the tests of the manifest

The faults that it found are in [the manifest's entry](../the-manifest.md#what-a-second-reading-changed). Each has a test that failed first.

| Changed test | Verdict |
| --- | --- |
| The shared `restore()` always ran `gridlink adopt` | Weaker: it hid the path on which nothing is asked. It now adopts only if the start is refused. Needless refusals are tested in `apps/test_adopt.py` |
| `as_left_by` writes imitation notes of 0.6.0 and 0.7.0 | No weaker than deleting notes, as before. Random histories that began under the real releases agreed with it |
| The open bugs of `test_archives_of_0_6_0.py` and `test_archives_out_of_reach.py` | As strict: each now asserts the refusal, that nothing changed, and the exact days after the remedy. The two months now need their files back, since nothing else has those values |
| The two tests of a freed inode | Rightly gone with `has_written` |
| `test_which_reads_of_another_machines_life_are_in_question` | Replaced by the larger table of `apps/test_stale_files.py` |
| `test_a_guest_is_refused_where_it_cannot_tell…` | Its refusal is kept. Its remedy of keeping the days is gone, and is listed as a limit |
| `test_a_return_to_a_newer_backup_replays_no_frame_of_a_trial["that agreed"]` | Weaker, and so is the behaviour: 0.7.0 kept those frames. The gap follows an `adopt`, raises `DataLost`, and its frames are in `rewound/` |
| `test_on_another_file_system_it_rewinds_no_file_unasked` | As strict for the new rule: it adds what `rewound/` holds |
| `test_twins_with_one_run_id_do_not_mix_an_archive` | As strict. The same days are asserted |
| The two tests of a rank that freezes as it takes files back | As strict. They rewind by the library, so that the rank still does the move. No limit, timing or seed changed |
| `test_a_machine_that_lacks_a_rewind…`, `test_a_rank_over_land…` | As strict |

Three of the archive's 28 old reproductions now stop at the question after their restore. With `gridlink adopt` added, they pass.
