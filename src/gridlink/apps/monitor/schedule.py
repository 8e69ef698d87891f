"""`gridlink plan`: a schedule's figures, and the storage that it needs."""

from rich.columns import Columns
from rich.console import Console
from rich.filesize import decimal
from rich.table import Column, Table

from gridlink.status import PlanReport


def show(report: PlanReport) -> None:
    figures = ("pairs", "messages", "bytes", "border", "uncovered")
    table = Table(
        Column("input", overflow="fold"),
        *(Column(title, justify="right", overflow="fold") for title in figures),
        "delivery",
        box=None,
        pad_edge=False,
    )
    for key, row in report.inputs.items():
        if row is None:
            table.add_row(key, *["-"] * len(figures), "unplanned")
            continue
        ways = {"direct": row.direct, "bundled": row.bundled}
        used = [way for way, shards in ways.items() if shards]
        delivery = used[0] if len(used) == 1 else "mixed"
        counts = [f"{count:,}" for count in (row.pairs, row.messages, row.border, row.uncovered)]
        table.add_row(key, *counts[:2], decimal(row.bytes), *counts[2:], delivery)
    console = Console(markup=False, highlight=False)
    console.print("For each read; border and uncovered are cells:", style="bold")
    console.print(table)
    console.print("\nThe most that each broker may have to keep:", style="bold")
    sizes = [f"{broker} {decimal(size)}" for broker, size in report.storage.items()]
    console.print(Columns(sizes, padding=(0, 3), column_first=True))
    if report.advice:
        console.print(f"\n{report.advice}", soft_wrap=True)
