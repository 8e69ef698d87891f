"""The chaos run, with other runs' disks and copies of its own folder."""

import pytest

from tests.support.chaos import chaos  # noqa: F401


@pytest.mark.parametrize("where", [[], ["--loopback"]], ids=["namespaces if allowed", "loopback"])
def test_every_promise_holds_beside_foreign_disks_and_copies(chaos, where):  # noqa: F811
    kinds = "--only", "foreign_disk", "copy_folder"
    assert chaos("--seed", 3, "--faults", 3, *kinds, *where).wait() == 0
