from pathlib import Path
from typing import Annotated

import typer


def command(
    folder: Annotated[
        Path, typer.Option("--dir", help="The run's folder, which need not exist yet.")
    ] = Path(),
    port: Annotated[
        int,
        typer.Option(min=0, max=65535, help="As for `run`.", show_default="from the job's id"),
    ] = 0,
) -> None:
    """In a Slurm allocation, test what a run will rely on, and say what to change."""
    from gridlink.errors import ConfigError
    from gridlink.launch.slurm import doctor, job

    if not job.in_allocation():
        raise ConfigError(
            "`doctor` tests the nodes of a Slurm job. Run it under `salloc --nodes=2`, or with "
            "`sbatch --nodes=2 --wrap 'gridlink doctor'`."
        )
    folder = folder.absolute()
    place = next(path for path in (folder, *folder.parents) if path.exists())
    changes = 0
    for finding in doctor.examine(job.Job(), place, port):
        typer.echo(f"{'CHANGE' if finding.change else 'ok':7}{finding.topic:15}{finding.text}")
        if finding.change:
            typer.echo(f"{'':22}{finding.change}")
            changes += 1
    raise typer.Exit(1 if changes else 0)
