"""Models that close their links as they crash."""

from tests.support.launch.scripts import OCEAN, write

CLOSING_IN_FINALLY = """
def main():
    link = join()
    try:
        for t in range(link.next_time("ocean"), 200, 10):
            if t == {} and once("failed"):
                {}
            note(link.get("ocean", t).time)
    finally:
        link.close()
"""


def reading(start_run, air, keys, command="python air.py", top=""):
    text = f"""
        run.end = 200
        {top}
        [components.ocean]
        ranks = 1
        command = "python ocean.py"
        outputs.out = {{ every = 10, fields = ["x"] }}
        [components.air]
        ranks = 1
        command = "{command}"
        {keys}
    """
    write(run := start_run(text, up=False), ocean=OCEAN, air=air)
    return run
