"""A job whose viewer lags behind its models."""

from tests.harness import wait_until
from tests.support.launch.runs import MODEL, STEPS

LAGGING = f"""
timeouts.lost = "8s"
[components.ocean]
ranks = 3
command = "{MODEL} ocean {STEPS} && touch ocean.$GRIDLINK_RANK.done"
outputs.state = {{ every = 1, fields = ["x"] }}
[components.viewer]
ranks = 1
command = "{MODEL} viewer {STEPS}"
inputs.sea = {{ from = "ocean.state", max_behind = {STEPS} }}
"""


def only_the_viewer_is_left(run):
    wait_until(lambda: len([*run.path.glob("*.done"), *run.path.glob("*.held")]) == 4)
