"""`gridlink report`: where a run's time went, and what to change."""

import statistics
from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec import Struct
from rich.console import Group, RenderableType

from gridlink import RunHandle
from gridlink.apps.monitor.balance import Balance, balance, pace
from gridlink.apps.monitor.history import samples
from gridlink.apps.monitor.overview import (
    MOST_BROKERS,
    by_component,
    shares_of,
    slow_machine,
    sypd,
    total_timing,
    wall,
)
from gridlink.apps.monitor.text import console, figure, plain, table
from gridlink.apps.monitor.timeline import strips, svg, timeline
from gridlink.errors import UsageError
from gridlink.spec import RunSpec
from gridlink.status import BrokerStatus, RankStatus, Status, Timing

SLOWEST = 3


class SlowRank(Struct):
    rank: int
    host: str
    seconds_per_day: float
    """Busy time for each simulated day."""
    over_median: float


class Account(Struct):
    """One component. The seconds are means over its ranks."""

    name: str
    ranks: int
    sypd: float | None
    computing: float
    waiting: float
    inside: float
    slowest: list[SlowRank]


class Report(Struct):
    run: str
    components: list[Account]
    balance: Balance
    slow_machines: list[BrokerStatus] = []
    """The brokers whose machines are slow, or were at some time in the job."""


def show(handle: RunHandle, as_json: bool, plot: Path | None) -> None:
    run = handle.spec()
    status = handle.last_status() if handle.stopped else handle.status()
    told, line = report(run, status), timeline(samples(handle))
    unsampled = (
        "There is no timeline. `gridlink run` samples one from its first second on, and "
        "`gridlink report --follow` does for a run that was started otherwise."
    )
    if as_json:
        print(msgspec.json.encode(told).decode())
    else:
        console().print(Group(page(told), "", strips(line) if line else plain(unsampled, "dim")))
    if plot:
        if not line:
            raise UsageError(unsampled)
        plot.write_bytes(svg(run, line))


def report(run: RunSpec, status: Status) -> Report:
    ranks = by_component(status)
    accounts = [_account(run, each.name, ranks[each.name]) for each in status.components]
    slow = sorted((b for b in status.brokers if b.was_slow), key=lambda broker: not broker.slow)
    return Report(status.run, accounts, balance(run, status), slow)


def _account(run: RunSpec, name: str, ranks: Sequence[RankStatus]) -> Account:
    total = total_timing(ranks)
    timed = sum(1 for rank in ranks if rank.timing and wall(rank.timing)) or 1
    means = total.computing / timed, total.waiting / timed, total.inside / timed
    return Account(name, len(ranks), sypd(run, ranks), *means, _slowest(ranks))


def _slowest(ranks: Sequence[RankStatus]) -> list[SlowRank]:
    paces = [(seconds, rank) for rank in ranks if (seconds := pace(rank))]
    if len(paces) < 2:
        return []
    median = statistics.median(seconds for seconds, _ in paces)
    paces.sort(key=lambda pair: -pair[0])
    return [SlowRank(r.rank, r.host, s, s / median) for s, r in paces[:SLOWEST] if s >= median]


def page(told: Report) -> Group:
    headings = ["component", ">ranks", ">SYPD", ">computing", ">waiting", ">inside Gridlink"]
    parts: list[RenderableType] = [
        plain(f"Where the time of run {told.run} went, for the mean rank", "bold"),
        table(headings, map(_account_row, told.components)),
    ]
    if machines := told.slow_machines[:MOST_BROKERS]:
        parts += ["", plain("Slow machines", "bold")]
        parts += [plain(f"{slow_machine(broker)}.") for broker in machines]
        parts.append(plain("Their ranks, and those whose copies they held, seem slow below."))
    slow = [
        [each.name, str(r.rank), r.host, f"{figure(r.seconds_per_day)} s", f"{r.over_median:.2f}×"]
        for each in told.components
        for r in each.slowest
    ]
    if slow:
        headings = ["component", ">rank", "host", ">busy each simulated day", ">median rank"]
        parts += ["", plain("Slowest ranks", "bold"), table(headings, slow)]
    return Group(*parts, "", plain("Balance", "bold"), plain(told.balance.advice))


def _account_row(account: Account) -> list[str]:
    seconds = account.computing, account.waiting, account.inside
    cells = ["-"] * 3
    if shares := shares_of(Timing(*seconds)):
        pairs = zip(seconds, msgspec.structs.astuple(shares), strict=True)
        cells = [f"{figure(time)} s {share:6.1%}" for time, share in pairs]
    return [account.name, str(account.ranks), figure(account.sypd), *cells]
