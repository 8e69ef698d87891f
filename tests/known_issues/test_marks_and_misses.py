"""What is left of the marks of missing values, and of records that a mask's sample missed."""

import numpy as np

from gridlink.grids.files.missing import is_marked
from tests.bindings.test_missed_records import Chain, has_stopped
from tests.known_issues.verdict import open_bug, promised


@open_bug("standins41/08")
def test_a_mark_in_32_bit_floats_finds_the_integer_that_it_was_rounded_from():
    stored = np.array([99999999, 1], np.int32)
    marked = is_marked(stored, {"missing_value": np.float32(99999999)}.get)
    promised(marked.any(), marked)


@open_bug("standins41/09")
def test_a_branch_from_before_a_missed_record_has_its_values(tmp_path):
    chain = Chain(tmp_path, 2)
    assert not chain.job(1).returncode
    assert has_stopped(chain.job(4))
    chain.gridlink("branch", "twig", "--to", "1d").check_returncode()
    chain.run = "twig"
    done = chain.job(4)
    assert has_stopped(done) or "read 2 7.0" in done.stdout, done.stderr
    promised(not done.returncode, done.stderr)
