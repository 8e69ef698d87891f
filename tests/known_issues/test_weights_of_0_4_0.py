"""Open bugs of runs that keep the weights of 0.4.0."""

from gridlink import StepReleased
from gridlink.launch import local
from tests.known_issues.verdict import open_bug, outcome, promised
from tests.runs.test_edits import edit
from tests.runs.test_kept_weights_are_replaced import (
    read,
    run,
    unpacked,
    with_a_reader,
    with_a_vector,
)

__all__ = ["run"]


@open_bug("tools4/04")
def test_a_gain_keeps_saved_steps_where_the_launcher_cannot_look_at_them(run, monkeypatch):
    monkeypatch.setattr(local, "carry_over", lambda *_: None)  # As with `gridlink broker`.
    got = outcome(read, edit(run, with_a_vector(run.file.read_text())).up(), 3, 3)
    promised(not isinstance(got, StepReleased) and len(got) == 2, got)


@open_bug("tools4/06")
def test_no_cells_lack_after_the_producer_took_an_edit_of_0_4_0(start_run, tmp_path):
    run = unpacked("edited_and_taken_0.4.0.tar.gz", start_run, tmp_path)
    got = read(edit(run, with_a_reader(run.file.read_text())).up(), 3, 3)
    promised(all(each.all() for each in got), got)
