from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from gridlink.wire.plan_report import PlanReport


def command(
    run_file: Annotated[
        Path | None,
        typer.Argument(metavar="[RUN.toml]", help="A run file that names its grids, to forecast."),
    ] = None,
    folder: Annotated[
        Path | None, typer.Option("--dir", envvar="GRIDLINK_RUN", help="A live run's folder.")
    ] = None,
    brokers: Annotated[int, typer.Option(min=2, max=2000, help="Brokers in a forecast.")] = 3,
    as_json: Annotated[bool, typer.Option("--json", help="Print JSON.")] = False,
) -> None:
    """Show the schedule: pairs, bytes, border and uncovered cells, and each broker's storage."""
    import msgspec

    if run_file:
        from gridlink.config.runfile import load
        from gridlink.launch.forecast import forecast

        report = forecast(load(run_file), brokers)
    elif folder:
        from gridlink.client import control
        from gridlink.wire.folder import RunFolder

        report = control.plan(RunFolder(folder))
    else:
        raise typer.BadParameter("Give a run file, or a live run's --dir.")
    if as_json:
        typer.echo(msgspec.json.encode(report))
        return
    _show(report)
    if run_file:
        typer.echo(
            "\nA forecast: each rank has an equal run of cells, "
            "and each broker also holds the largest other shard."
        )


def _show(report: "PlanReport") -> None:
    from rich.columns import Columns
    from rich.console import Console
    from rich.filesize import decimal
    from rich.table import Column, Table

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
        ways = {"direct": row.direct, "bundled": row.bundled - row.relayed, "relayed": row.relayed}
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
