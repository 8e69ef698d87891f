from pathlib import Path
from typing import Annotated

import typer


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

    from gridlink.apps.monitor.schedule import show

    if run_file:
        from gridlink.config.runfile import load
        from gridlink.launch.dry_run import forecast
        from gridlink.plan.vectors_and_totals import why_no_shares

        report = forecast(load(run_file, why_no_shares), brokers)
    elif folder:
        from gridlink.client import admin
        from gridlink.wire.folder import RunFolder

        report = admin.plan(RunFolder(folder))
    else:
        raise typer.BadParameter("Give a run file, or a live run's --dir.")
    if as_json:
        typer.echo(msgspec.json.encode(report))
        return
    show(report)
    if run_file:
        typer.echo(
            "\nA forecast: each rank has an equal run of cells, "
            "and each broker also holds the largest other shard."
        )
