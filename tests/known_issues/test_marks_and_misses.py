"""What is left of the marks of missing values, and of records that a mask's sample missed."""

import numpy as np

from gridlink.grids.files.missing import is_marked
from tests.bindings.forced import saved
from tests.bindings.netcdf_files import dataset
from tests.bindings.test_missed_records import FAILING_LAST, Chain, has_stopped
from tests.bindings.test_spreading_ice import SMALL_SAMPLES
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


@open_bug("standins42/01")
def test_other_ranks_do_not_skip_a_missed_put_that_their_files_no_longer_cover(tmp_path):
    """The first of two ranks has no unmasked cell, so the other's puts are whole without it."""
    chain = Chain(tmp_path, 2)
    (tmp_path / "sampling.py").write_text(FAILING_LAST + SMALL_SAMPLES)
    stopped = chain.job(5, ranks=2)
    assert has_stopped(stopped) and "read 2 1.0" in stopped.stdout, stopped.stderr
    values = np.ones((29, 2, 4))
    values[:, 0] = np.nan
    (chain.path,) = saved([dataset(values, days=range(3, 32))], tmp_path)
    done = chain.job(6, "--redecompose")
    assert has_stopped(done) or "read 5 1.0" in done.stdout, done.stderr
    promised(done.returncode or "read 2 7.0" in done.stdout, done.stdout + done.stderr)
