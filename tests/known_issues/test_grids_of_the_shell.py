"""An open bug of `check`, which does not run the commands that it looks at."""

from gridlink.apps.choices import regular_grid
from tests.harness import cli
from tests.support.edits.grids_in_commands import stopped, text_of
from tests.support.verdict import open_bug, promised


@open_bug("lab/04")
def test_another_grid_that_only_the_shell_knows_is_refused_before_the_job(story, tmp_path):
    def check(size):
        file.write_text(size)
        return cli("check", run.file, "--dir", run.dir)

    file = tmp_path / "size"
    run = stopped(story, text_of(f"gridlink archive --grid $(cat {file})"), regular_grid(12, 6))
    assert check("12x6").returncode == 0
    promised(check("8x4").returncode, "the job would fail only at the archiver's join")
