"""Open bugs of a stand-in whose later files have values under the run's mask."""

import json

from tests.bindings.test_spreading_ice import job, model
from tests.bindings.test_stand_in_rejoins import spreading_ice
from tests.known_issues.verdict import open_bug, promised


@open_bug("parts8/06")
def test_a_stand_in_inside_a_script_is_waited_for_in_the_first_job_after_0_4_0(tmp_path):
    (script := tmp_path / "slow.sh").write_text('sleep 3; exec gridlink stand-in "$@"')
    paths, reader, program = spreading_ice(tmp_path), model(tmp_path), f"sh {script}"
    assert not job(tmp_path, "chain", paths[:1], reader, program).returncode
    (tmp_path / "chain/files.masks").unlink()  # That release wrote neither.
    manifest = json.loads((file := tmp_path / "chain/run.json").read_text())
    del manifest["left_by_0_4"]
    file.write_text(json.dumps(manifest))
    later = job(tmp_path, "chain", paths, reader, program)
    promised(not later.returncode or "] read " not in later.stdout, "it read before the refusal")
