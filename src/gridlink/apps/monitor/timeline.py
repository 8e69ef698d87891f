"""The report's timeline: what each component did as wall time passed, as text or as SVG."""

from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from xml.etree import ElementTree

from msgspec import Struct
from msgspec.structs import astuple
from rich.console import Group
from rich.text import Text

from gridlink.apps.monitor.history import Reading, Sample
from gridlink.apps.monitor.overview import Shares, shares_of, wall
from gridlink.apps.monitor.text import plain, table
from gridlink.dates import time_label
from gridlink.spec import RunSpec
from gridlink.status import Timing

COLOURS = {"computing": "#2a9d8f", "waiting": "#e9a23b", "inside Gridlink": "#7c6bd6"}
_BARS = "▁▂▃▄▅▆▇█"
_LEFT, _WIDTH, _TOP, _LANE, _GAP = 150, 800, 64, 56, 14


class Stretch(Struct):
    """One component between two samples, in seconds from the first sample."""

    begin: float
    end: float
    shares: Shares
    time: int | None
    cause: str


class Timeline(Struct):
    began: float
    seconds: float
    lanes: dict[str, list[Stretch]]


def timeline(samples: Sequence[Sample]) -> Timeline | None:
    """None if no component did anything between the samples."""
    lanes: dict[str, list[Stretch]] = {}
    last: dict[str, tuple[float, Reading]] = {}
    for sample in samples:
        at = sample.at - samples[0].at
        for name, reading in sample.components.items():
            since, before = last.setdefault(name, (at, reading))
            # Timing may stand still during a long call. Such samples join the next stretch.
            if reading.timing != before.timing:
                last[name] = at, reading
                if shares := _between(before, reading):
                    stretch = Stretch(since, at, shares, reading.time, sample.cause)
                    lanes.setdefault(name, []).append(stretch)
    if not lanes:
        return None
    in_order = {name: lanes[name] for name in last if name in lanes}
    return Timeline(samples[0].at, max(lane[-1].end for lane in lanes.values()), in_order)


def _between(old: Reading, new: Reading) -> Shares | None:
    """None before the first timing, and across a restart, which sets a rank's back to 0."""
    gains = [b - a for a, b in zip(astuple(old.timing), astuple(new.timing), strict=True)]
    return shares_of(Timing(*gains)) if wall(old.timing) and min(gains) >= 0 else None


def strips(line: Timeline, columns: int = 60) -> Group:
    def bar(lane: Sequence[Stretch], column: int) -> Text:
        at = (column + 0.5) / columns * line.seconds
        for stretch in lane:
            if stretch.begin <= at < stretch.end:
                busy = 1 - stretch.shares.waiting
                colour = COLOURS["computing" if busy >= 0.5 else "waiting"]
                return Text(_BARS[round(busy * (len(_BARS) - 1))], colour)
        return Text(" ")

    rows = [
        (name, Text.assemble(*(bar(lane, column) for column in range(columns))))
        for name, lane in line.lanes.items()
    ]
    end = _duration(line.seconds)
    axis = "0".ljust(columns - len(end)) + end
    title = plain("Timeline: a full bar is busy, a low one waits", "bold")
    return Group(title, table(["component", axis], rows))


def svg(run: RunSpec, line: Timeline) -> bytes:
    bottom = _TOP + len(line.lanes) * (_LANE + _GAP)
    root = ElementTree.Element("svg", xmlns="http://www.w3.org/2000/svg")
    _set(root, width=_LEFT + _WIDTH + 40, height=bottom + 44, font_family="sans-serif")
    _set(root, font_size=13, fill="#24292f")
    _add(root, "rect", width="100%", height="100%", fill="white")
    _add(root, "text", f"Run {run.name}", x=_LEFT, y=24, font_size=16, font_weight="bold")
    for place, (activity, colour) in enumerate(COLOURS.items()):
        _add(root, "rect", x=_LEFT + 110 * place, y=38, width=12, height=12, fill=colour)
        _add(root, "text", activity, x=_LEFT + 110 * place + 17, y=49)
    for place, (name, lane) in enumerate(line.lanes.items()):
        top = _TOP + place * (_LANE + _GAP)
        _add(root, "text", name, x=_LEFT - 12, y=top + _LANE / 2 + 4, text_anchor="end")
        _add(root, "rect", x=_LEFT, y=top, width=_WIDTH, height=_LANE, fill="#f0f2f4")
        for stretch in lane:
            _draw(_add(root, "g", shape_rendering="crispEdges"), run, stretch, top, line.seconds)
    for quarter in range(5):
        label = _duration(line.seconds * quarter / 4)
        _add(
            root, "text", label, x=_LEFT + _WIDTH * quarter / 4, y=bottom + 6, text_anchor="middle"
        )
    since = f"wall time since {datetime.fromtimestamp(line.began, UTC):%Y-%m-%d %H:%M:%S} UTC"
    _add(root, "text", since, x=_LEFT + _WIDTH / 2, y=bottom + 30, text_anchor="middle")
    return bytes(ElementTree.tostring(root, encoding="utf-8"))


def _draw(group: ElementTree.Element, run: RunSpec, stretch: Stretch, top: int, end: float) -> None:
    reached = "" if stretch.time is None else f"At {time_label(run, stretch.time)}. "
    _add(group, "title", f"{reached}{stretch.shares.waiting:.0%} waiting. {stretch.cause}")
    x, width = _LEFT + _WIDTH * stretch.begin / end, _WIDTH * (stretch.end - stretch.begin) / end
    y = float(top + _LANE)
    for colour, share in zip(COLOURS.values(), astuple(stretch.shares), strict=True):
        y -= share * _LANE
        _add(group, "rect", x=x, y=y, width=width, height=share * _LANE, fill=colour)


def _add(
    parent: ElementTree.Element, tag: str, text: str = "", **more: object
) -> ElementTree.Element:
    element = ElementTree.SubElement(parent, tag)
    element.text = plain(text).plain
    _set(element, **more)
    return element


def _set(element: ElementTree.Element, **attributes: object) -> None:
    for name, value in attributes.items():
        element.set(name.replace("_", "-"), f"{value:.2f}" if type(value) is float else str(value))


def _duration(seconds: float) -> str:
    return str(timedelta(seconds=round(seconds)))
