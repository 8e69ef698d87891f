import typer

from gridlink.cli.dating import speak_of
from gridlink.cli.options import (
    BrokerCount,
    Folder,
    KeepOldGrid,
    Redecompose,
    Remask,
    RunFile,
    SimulateMachines,
)


def command(
    run_file: RunFile,
    folder: Folder,
    brokers: BrokerCount = None,
    simulate_machines: SimulateMachines = False,
    redecompose: Redecompose = False,
    remask: Remask = False,
    keep_old_grid: KeepOldGrid = False,
) -> None:
    """Start a run's brokers in the background, or those that are missing, and resume its data."""
    import shlex

    from gridlink import RunHandle
    from gridlink.cli.abandoned_files import prepare
    from gridlink.client.old_grids import accept_old_grids
    from gridlink.config.runfile import load
    from gridlink.launch.local import up
    from gridlink.plan.vectors_and_totals import why_no_shares
    from gridlink.wire.folder import RunFolder

    run, place = load(run_file, why_no_shares), RunFolder(folder)
    speak_of(run)
    place.hold()
    prepare(RunHandle(place))
    if keep_old_grid:
        accept_old_grids(place)
    up(run, place, brokers, simulate_machines, redecompose, remask)
    typer.echo(f"{len(place.manifest().local)} brokers serve {run_file}. For the models:")
    typer.echo(f"export GRIDLINK_RUN={shlex.quote(str(place.path))}")
