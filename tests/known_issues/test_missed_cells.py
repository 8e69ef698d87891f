"""An open bug of values that the sample of a stand-in's mask missed."""

from tests.bindings.test_missed_records import after_a_correction_in_part, has_stopped
from tests.known_issues.verdict import open_bug, promised


@open_bug("standins51/07")
def test_a_missed_value_of_another_rank_is_not_skipped(tmp_path):
    job = after_a_correction_in_part(tmp_path, 4)
    assert has_stopped(job) or not job.returncode, job.stderr
    promised(has_stopped(job), "the job goes on without it")
