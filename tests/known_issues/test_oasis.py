"""Open bugs of the OASIS library."""

import pytest

from tests.known_issues.verdict import open_bug, promised
from tests.oasis.conftest import new_job, puppet  # noqa: F401
from tests.oasis.jobs import entry, read_file, write_file


@open_bug("oasis/01")
@pytest.mark.parametrize("gets", [(0,), (0, 10)], ids=["half way", "at the end"])
def test_a_job_that_fails_after_mpi_finalize_keeps_its_restart_files(new_job, gets):  # noqa: F811
    job = new_job(20, entry("A B", lag=10))
    write_file(restart := job.folder / "restart.nc", A=[-1.0])
    one, two = job.model("one", 1, "A"), job.model("two", 1, "", "B")
    for time in (0, 10):
        one.put("A", time, [time])
    for time in gets:
        two.get("B", time)
    two.do("finalize")
    two.do("crash_once")
    job.fail()
    assert (job.folder / "crashed").exists()
    left = read_file(restart)["A"].tolist()
    promised(left == [-1], left)
