"""`gridlink status`: one screen that leads with the root cause of any wait."""

import time
from collections.abc import Iterator
from contextlib import suppress

import msgspec
from rich.console import Group, RenderableType
from rich.filesize import decimal
from rich.live import Live
from rich.text import Text

from gridlink import RunHandle
from gridlink.apps.monitor.overview import Overview, Progress, overview
from gridlink.apps.monitor.text import console, figure, plain, table
from gridlink.apps.polling import ON_SCREEN, interval
from gridlink.errors import ConfigError, RunStopped, Timeout
from gridlink.status import SEEDS, BrokerStatus, Status

_STYLES = {"well": "green", "slow": "yellow", "fault": "bold red"}


def live_status(handle: RunHandle, timeout: float = 10) -> Status:
    if handle.stopped:
        lost = ""
        with suppress(ConfigError):
            for each in handle.last_status().lost_members if handle.spec().members else ():
                lost += f"\nIn its last job: {each}"
        raise RunStopped(
            f"The run in {handle.path} is stopped. `gridlink report` tells how it went, "
            "and `gridlink up` resumes it." + lost
        )
    return handle.status(timeout=timeout)


def show(handle: RunHandle, as_json: bool) -> None:
    run = handle.spec()
    status = live_status(handle)
    if as_json:
        print(msgspec.json.encode(status).decode())
    else:
        console().print(screen(overview(run, status)))


def watch(handle: RunHandle, as_json: bool) -> None:
    """Show the status until the run stops. As JSON, that is one line each time."""
    run = handle.spec()
    if as_json:
        for answer in _answers(handle):
            if isinstance(answer, Status):
                print(msgspec.json.encode(answer).decode(), flush=True)
        return
    out = console()
    with Live(console=out, auto_refresh=False, vertical_overflow="crop") as live:
        for answer in _answers(handle):
            if isinstance(answer, Status):
                page: RenderableType = screen(overview(run, answer))
            else:
                page = plain(str(answer), _STYLES["fault"])
            if out.is_terminal:
                live.update(page, refresh=True)
            else:
                out.print(page, "")
    out.print("The run has stopped.")


def _answers(handle: RunHandle) -> Iterator[Status | Timeout]:
    rest = interval(handle.spec(), ON_SCREEN)
    while True:
        try:
            yield live_status(handle, timeout=3 * rest)
        except Timeout as silence:
            yield silence
        except RunStopped:
            return
        time.sleep(rest)


def screen(view: Overview) -> Group:
    parts: list[RenderableType] = [plain(f.text, _STYLES[f.severity]) for f in view.findings]
    headings = ["component", "ranks", "model time", ">SYPD", ">computing", ">waiting", ">Gridlink"]
    parts += ["", table(headings, map(_component_row, view.components))]
    if readers := [each for each in view.components if each.inputs]:
        parts += ["", table(["consumer", "reads behind"], map(_lag_row, readers))]
    headings = ["broker", "host", "state", ">memory", ">disk"]
    parts += ["", table(headings, map(_broker_row, view.brokers))]
    total = f"Run {view.run}. Brokers: {_tally(view.broker_states)}."
    copies = f"Two copies for {view.two_copies} of {view.placed} ranks that joined."
    if view.votes == SEEDS:
        copies += f" {SEEDS} of {SEEDS} seeds vote, so one may be lost."
    return Group(*parts, plain(f"{total} {copies}", "dim"))


def _tally(states: dict[str, int]) -> str:
    return ", ".join(f"{count} {state}" for state, count in states.items())


def _component_row(component: Progress) -> list[str | Text]:
    shares = msgspec.structs.astuple(component.shares) if component.shares else (None,) * 3
    return [
        component.name + (f" ({component.role})" if component.role else ""),
        plain(_tally(component.states), "red" if "lost" in component.states else ""),
        component.time or "-",
        figure(component.sypd),
        *("-" if share is None else f"{share:.1%}" for share in shares),
    ]


def _lag_row(consumer: Progress) -> list[str | Text]:
    lags = (
        plain(f"{i.input} {i.behind} of {i.max_behind}", "yellow" * (i.behind >= i.max_behind))
        for i in consumer.inputs
    )
    return [consumer.name, Text(", ").join(lags)]


def _broker_row(broker: BrokerStatus) -> list[str | Text]:
    state = broker.state + (", coordinator" if broker.coordinator else "")
    state += f", slow {broker.slow}" if broker.slow else ""
    return [
        broker.name,
        broker.host,
        plain(state, "red" if broker.state == "down" else "yellow" if broker.slow else ""),
        decimal(broker.memory_bytes),
        plain("failing", "red") if broker.disk_error else decimal(broker.disk_bytes),
    ]
