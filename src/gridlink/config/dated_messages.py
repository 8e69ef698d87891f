"""The one rule by which messages give dates: `t=108000` becomes `t=108000 (2030-01-02 06:00)`.

Code writes a model time as `t=SECONDS`, and knows no calendar. The date is added where a message
leaves Gridlink: in a link's errors and warnings, and in a command's errors, log and output.
"""

import re

from gridlink.config.quantities import duration_text
from gridlink.config.spec import RunSpec
from gridlink.config.times.calendars import date_text

_NOT_SECONDS = r"\w|[-:.]\d| (?:days?|weeks|hours|minutes|[a-z]*seconds)\b"
"""What follows the first digits of a date or a duration, which a call may be given as its time."""
_TIME = re.compile(
    r'^ {4}.*|"[^"\n]*"'  # A model's output is indented, and a user's text is quoted.
    r"|(?<![\w-])t=(?P<time>-?\d{1,15})"
    rf"(?!{_NOT_SECONDS}| \(-?\d{{4,}}-)(?P<length> \(\d+[a-z]+\))?",
    re.MULTILINE,
)


def with_dates(text: str, run: RunSpec) -> str:
    """Give each model time in a message its date, if the run has a start. It may be repeated."""

    def dated(found: re.Match[str]) -> str:
        if not found["time"]:
            return found[0]
        time, after = int(found["time"]), found["length"] or ""
        after = "" if after == f" ({duration_text(time)})" else after
        return f"t={time} ({date_text(run.start, run.calendar, time)}){after}"

    return _TIME.sub(dated, text) if run.start else text
