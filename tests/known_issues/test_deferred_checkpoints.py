"""What it costs that a cut counts only with the put ahead of it."""

from tests.harness import cli
from tests.known_issues.verdict import open_bug, promised
from tests.runs.test_put_ahead_of_a_cut import (
    ALONE,
    BY_ITSELF,
    at_the_cut,
    put,
    read_to_the_cut,
    stop,
)

pytestmark = open_bug("between-put-ahead-of-a-cut")


def test_the_put_that_a_checkpoint_is_deferred_for_need_not_wait(start_run):
    airs, sea = at_the_cut(run := start_run(BY_ITSELF["together"]))
    read_to_the_cut(sea)
    put(airs, 8, wait=False)
    has_waited_for_the_coordinator = airs[-1].restart_time == 6
    stop(run, *airs, sea)
    promised(not has_waited_for_the_coordinator, "it saved itself and the checkpoint")


def test_checkpoints_may_be_edited_to_come_more_often_than_puts(start_run, tmp_path):
    airs, sea = at_the_cut(run := start_run(ALONE))
    put(airs, 8)
    read_to_the_cut(sea)
    for link in (*airs, sea):
        link.close()
    run.down()

    def check(every):
        (edited := tmp_path / "edited.toml").write_text(ALONE.replace("= 6", f"= {every}"))
        return cli("check", edited, "--dir", run.folder.path)

    assert not (longer := check(12)).returncode, longer.stderr
    promised(not (shorter := check(3)).returncode, shorter.stderr)
