"""Jobs whose ranks are held at a step."""

from tests.support.launch.runs import MODEL, STEPS

ONE_WAY = f"""
timeouts.lost = "10s"
[components.ocean]
ranks = 4
command = "{MODEL} ocean {STEPS}"
outputs.state = {{ every = 1, fields = ["x"] }}
[components.viewer]
ranks = 4
command = "{MODEL} viewer {STEPS}"
inputs.sea = "ocean.state"
"""


def held(run, step):
    (run.path / f"hold-viewer-{step}").touch()
    return """
        until [ "$(ls viewer.*.held 2>/dev/null | wc -l)" = 4 ]; do sleep 0.1; done
        until gridlink status --dir run | grep -q "Two copies for 8 of 8"; do sleep 0.1; done
    """


HELD = "until [ -e held ]; do sleep 0.1; done\n"
TERMINATE = """
    for pid in $(ip netns pids {}); do
        grep -aqs '^[^ ]*python.*{}' /proc/$pid/cmdline && kill $pid
    done
"""
