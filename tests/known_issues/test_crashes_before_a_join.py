"""A program that has not joined leaves no word, and its script may give 0."""

from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_hidden_exits import lone_model
from tests.launch.test_what_counts_as_finished import job


@open_bug("tools30/01")
def test_a_script_hides_no_crash_before_a_first_join(start_run):
    command = job(lone_model(start_run, "sh ocean.sh", before="1 / 0"))
    promised(command.wait(), command.output)
