"""One rank's checks of its reads, kept in its record of the ledger."""

import sys

from gridlink import Frame
from gridlink.apps.demo.answers import Answer
from gridlink.apps.demo.ledger import Records
from gridlink.apps.demo.scenario import STEP
from gridlink.apps.demo.wiring import FEEDS


def check_read(
    record: Records, component: str, name: str, t: int, frame: Frame, answer: Answer
) -> None:
    feeds = FEEDS[component]
    wrong = answer.wrong_values(frame, feeds[name].steps_in(t))
    if wrong and not record["wrong"]:
        where = f'{component} rank {record["rank"]}: get("{name}", t={t})'
        print(f"{where}: {wrong} values are wrong", file=sys.stderr, flush=True)
    record["wrong"] += wrong
    record["values"][t // STEP, list(feeds).index(name)] = answer.size
