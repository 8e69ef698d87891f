from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

_SHAPE = "The run"
_SPREAD = "Across real machines"


class Size(StrEnum):
    local = "local"
    halvard = "halvard"
    large = "large"


class Layout(StrEnum):
    blocks = "blocks"
    dense = "dense"


def _option(text: str, panel: str = _SHAPE, **limits: float) -> object:
    return typer.Option(help=text, rich_help_panel=panel, **limits)  # type: ignore[call-overload]


def command(
    directory: Annotated[
        Path | None, typer.Option("--dir", help="Keep the run, its logs and its archive here.")
    ] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print the results as JSON.")] = False,
    full: Annotated[
        bool, typer.Option("--full", help="The same as --size halvard.", rich_help_panel=_SHAPE)
    ] = False,
    size: Annotated[
        Size, _option("Sized to this machine, 960 ranks on 60 machines, or 10,000 on 1,000.")
    ] = Size.local,
    fraction: Annotated[
        float, _option("This share of the machines, ranks and cells.", min=0.001, max=1)
    ] = 1.0,
    layout: Annotated[
        Layout, _option("dense: every ocean rank talks to every atmosphere rank.")
    ] = Layout.blocks,
    steps: Annotated[int, _option("Half-hour steps.", min=1, max=100_000)] = 96,
    step_seconds: Annotated[
        float | None, _option("A step's compute time: 2, or 0.2 if local.", min=0.001, max=600)
    ] = None,
    imbalance: Annotated[
        float, _option("The share of a step by which some ranks finish early.", min=0, max=0.9)
    ] = 0.2,
    checkpoint_steps: Annotated[
        int | None, _option("Checkpoint this often: 48, or 12 if local. 0 is never.", min=0)
    ] = None,
    consumers: Annotated[bool, _option("Attach the archiver and the viewer.")] = True,
    tls: Annotated[bool, _option("Encrypt every TCP connection.")] = False,
    ocean_grid: Annotated[Path | None, _option("A grid file for the ocean and the ice.")] = None,
    atmosphere_grid: Annotated[Path | None, _option("A grid file for the atmosphere.")] = None,
    prepare: Annotated[
        bool, typer.Option("--prepare", help="Only write DIR/demo.toml.", rich_help_panel=_SPREAD)
    ] = False,
    start_at: Annotated[
        float | None, _option("With --prepare: the Unix time at which all begin.", _SPREAD)
    ] = None,
    hosts: Annotated[
        Path | None, _option("With --prepare: a file that lists the machines, in order.", _SPREAD)
    ] = None,
    report: Annotated[
        bool, typer.Option("--report", help="Only sum up DIR/results.", rich_help_panel=_SPREAD)
    ] = False,
) -> None:
    """Couple a synthetic ocean, atmosphere and sea ice, and check every value that is read."""
    import signal
    import sys

    from msgspec import json, structs

    from gridlink.apps.demo import driver, scenario, show
    from gridlink.apps.demo.ledger import Ledger
    from gridlink.apps.demo.summary import summarize

    if (prepare and report) or ((prepare or report) and not directory):
        raise typer.BadParameter("Give one of --prepare and --report, with --dir.")
    if (start_at is not None or hosts) and not prepare:
        raise typer.BadParameter("--start-at and --hosts go with --prepare.")
    if full and size == Size.large:
        raise typer.BadParameter("--full means --size halvard. Give one or the other.")
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))

    if directory and report:
        summary = summarize(directory)
    else:
        sized = scenario.named(Size.halvard if full else size).scaled(fraction)
        wanted = structs.replace(
            sized,
            layout=layout.value,
            steps=steps,
            step_seconds=step_seconds or sized.step_seconds,
            imbalance=imbalance,
            checkpoint_steps=sized.checkpoint_steps
            if checkpoint_steps is None
            else checkpoint_steps,
            consumers=consumers,
            tls=tls,
            ocean_file=str(ocean_grid.absolute()) if ocean_grid else "",
            atmosphere_file=str(atmosphere_grid.absolute()) if atmosphere_grid else "",
        )
        if directory and prepare:
            wanted = wanted.spread_over(scenario.read_hosts(hosts) if hosts else ())
            driver.prepare(wanted, directory)
            Ledger(directory).set_start(start_at or 0)
            typer.echo(f"Wrote {directory / driver.RUN_FILE} for {wanted.machines} machines.")
            return
        summary = show.run_with_progress(wanted, directory)
    typer.echo(json.encode(summary) if as_json else summary.text())
    if summary.faults:
        sys.exit("FAILED: " + "; ".join(summary.faults))
