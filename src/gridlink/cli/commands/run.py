from pathlib import Path
from typing import Annotated

import typer

from gridlink.cli.dating import speak_of
from gridlink.cli.options import (
    BrokerCount,
    JobLength,
    KeepOldGrid,
    Quiet,
    Redecompose,
    Remask,
    Restarts,
    RunFile,
    SimulateMachines,
)

SLURM = "Inside a Slurm allocation"


def command(
    run_file: RunFile,
    folder: Annotated[
        Path | None,
        typer.Option(
            "--dir",
            help="The run's folder. A run that it holds is resumed.",
            show_default="a new one in ./gridlink-runs",
        ),
    ] = None,
    job_length: JobLength = None,
    brokers: BrokerCount = None,
    simulate_machines: SimulateMachines = False,
    redecompose: Redecompose = False,
    remask: Remask = False,
    keep_old_grid: KeepOldGrid = False,
    restarts: Restarts = 5,
    quiet: Quiet = False,
    stop_before: Annotated[
        str,
        typer.Option(
            help="Stop this long before the time limit.",
            show_default="3min, or half of a short job",
            rich_help_panel=SLURM,
        ),
    ] = "",
    port: Annotated[
        int,
        typer.Option(
            min=0,
            max=65535,
            help="The first broker's port.",
            show_default="from the job's id",
            rich_help_panel=SLURM,
        ),
    ] = 0,
    spares: Annotated[
        int,
        typer.Option(
            min=0, help="Keep this many nodes free, to replace lost ones.", rich_help_panel=SLURM
        ),
    ] = 0,
    network: Annotated[
        str,
        typer.Option(
            metavar="INTERFACE",
            help="The network to use, such as ib0.",
            show_default="the fastest",
            rich_help_panel=SLURM,
        ),
    ] = "",
    domains: Annotated[
        Path | None,
        typer.Option(
            metavar="FILE",
            help="The racks or blades, as one list of nodes on each line.",
            show_default="Slurm's switches",
            rich_help_panel=SLURM,
        ),
    ] = None,
    local: Annotated[
        bool, typer.Option("--local", help="Use this machine alone.", rich_help_panel=SLURM)
    ] = False,
) -> None:
    """Start the brokers and every component's command, restart what crashes, and stop all."""
    import tempfile
    import time

    from gridlink import RunHandle
    from gridlink.apps.monitor.history import recording
    from gridlink.cli.abandoned_files import taking_back
    from gridlink.cli.own_grids import refuse_other_grids
    from gridlink.client.old_grids import accept_old_grids
    from gridlink.config.quantities import wall_duration
    from gridlink.launch import supervisor
    from gridlink.launch.crash_report import RunFailed
    from gridlink.launch.launcher import Launcher, LocalLauncher
    from gridlink.launch.slurm.allocation import Allocation
    from gridlink.launch.slurm.job import in_allocation
    from gridlink.launch.supervision import chain
    from gridlink.oasis.supervised import MixedRunFile
    from gridlink.util import slurmctld
    from gridlink.wire.folder import RunFolder

    described = MixedRunFile(run_file)
    native = None if described.models else described.load()
    if job_length is not None and not native:
        raise typer.BadParameter("an OASIS job's length is its $RUNTIME.", param_hint="--for")
    length = chain.job_length(native, job_length) if native else 0
    try:
        margin = wall_duration(stop_before) if stop_before else None
    except ValueError as error:
        raise typer.BadParameter(str(error), param_hint="--stop-before") from None
    if folder is None:
        Path("gridlink-runs").mkdir(exist_ok=True)
        prefix = f"{native.name if native else 'oasis'}-{time.strftime('%Y%m%d-%H%M%S')}-"
        folder = Path(tempfile.mkdtemp(prefix=prefix, dir="gridlink-runs"))
    place = RunFolder(folder)
    under_slurm = not (local or brokers or simulate_machines) and in_allocation()
    run = native or described.rehearse(place, restarts > 0, under_slurm)
    speak_of(run)
    refuse_other_grids(run, place, run_file.parent, remask)
    if keep_old_grid:
        accept_old_grids(place)

    def job(redecompose: bool, remask: bool, repeatable: bool) -> int:
        launcher: Launcher
        if under_slurm:
            options = margin, port, redecompose, spares, network, domains, remask, described.seats
            try:
                launcher = slurmctld.outwait(lambda: Allocation(run, place, *options), run.stalled)
            except slurmctld.ControllerAway as error:
                if described.models:
                    raise
                return supervisor.leave_to_next_job(error)
        else:
            launcher = LocalLauncher(run, place, brokers, simulate_machines, redecompose, remask)
        launcher.must_close = list(described.models)
        launcher.their_end, launcher.on_finish = described.runtime, described.finish
        typer.echo(f"gridlink: Running {run_file}, with logs and data in {place.path}", err=True)
        echo = None if quiet else typer.echo
        with taking_back(RunHandle(place)), recording(RunHandle(place)):
            status = supervisor.run(
                launcher,
                cwd=run_file.parent,
                restarts=restarts,
                echo=echo,
                repeatable=repeatable,
                length=length,
            )
        if status == supervisor.OUT_OF_TIME and described.models:
            raise RunFailed(
                "The job did not finish, and one with OASIS models cannot be resumed. No restart "
                "file has changed. Repeat it with a new --dir, and enough time for its $RUNTIME."
            )
        if status in (supervisor.OUT_OF_TIME, supervisor.AT_CUT) and not place.removed:
            chain.require_progress(run, place, status == supervisor.AT_CUT, launcher.reached)
        return status

    if (status := job(redecompose, remask, repeatable=True)) == supervisor.AGAIN:
        status = job(redecompose=False, remask=False, repeatable=False)
    if status == supervisor.AT_CUT:
        typer.echo("gridlink: The job has finished. The next can resume.", err=True)
        raise typer.Exit(supervisor.OUT_OF_TIME)
    if not status:
        typer.echo("gridlink: All components finished.", err=True)
    raise typer.Exit(status)
