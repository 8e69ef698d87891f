from pathlib import Path
from typing import Annotated

import typer

from gridlink.cli.dating import speak_of
from gridlink.cli.options import Folder, JobLength, KeepOldGrid, Quiet, Restarts, RunFile


def command(
    run_file: RunFile,
    folder: Folder,
    name: Annotated[
        str, typer.Option(help="The same at each start.", show_default="the host's name")
    ] = "",
    seeds: Annotated[
        str,
        typer.Option(
            metavar="HOST:PORT,...",
            help="The three brokers that may be the coordinator, in the same order everywhere.",
        ),
    ] = "",
    token_file: Annotated[
        Path | None, typer.Option(help="The run's secret, the same on every machine.")
    ] = None,
    listen: Annotated[str, typer.Option(help="The address to listen on.")] = "127.0.0.1",
    port: Annotated[
        int, typer.Option(min=0, max=65535, show_default="a seed's own, or any free port")
    ] = 0,
    advertise: Annotated[
        str,
        typer.Option(help="This host, as others reach it.", show_default="as it faces the seeds"),
    ] = "",
    machine: Annotated[
        str,
        typer.Option(
            help="What fails as one. The two copies go to different machines.",
            show_default="the host's name",
        ),
    ] = "",
    domain: Annotated[
        str, typer.Option(help="Its rack or blade. The two copies go to different ones.")
    ] = "",
    etcd: Annotated[
        str, typer.Option(metavar="URL,...", help="Use this etcd, and start none on the seeds.")
    ] = "",
    share: Annotated[
        str,
        typer.Option(
            metavar="I/N|spare",
            help="Also run the ranks of machine I of N, counting from 0, or of one that gets lost.",
        ),
    ] = "",
    machines: Annotated[
        int | None,
        typer.Option(
            min=1,
            metavar="N",
            help="How many the run has. A new run waits for them all, since one may hold an "
            "earlier run. --share implies it.",
        ),
    ] = None,
    job_length: JobLength = None,
    keep_old_grid: KeepOldGrid = False,
    restarts: Restarts = 5,
    quiet: Quiet = False,
) -> None:
    """Run one broker in the foreground, for a launcher that runs one on each machine."""
    import socket

    from gridlink.client.old_grids import accept_old_grids
    from gridlink.cluster.stopping import REPEATABLE
    from gridlink.config.runfile import load
    from gridlink.errors import GridlinkError
    from gridlink.launch import broker_setup, supervisor
    from gridlink.launch.broker_config import BrokerConfig
    from gridlink.launch.per_machine import NameTaken, PerMachineLauncher, parse_share
    from gridlink.launch.spare import stand_by
    from gridlink.launch.supervision import chain
    from gridlink.plan.vectors_and_totals import why_no_shares
    from gridlink.util.logs import log_as_broker
    from gridlink.util.machine_lost import MachineLost
    from gridlink.wire.folder import RunFolder
    from gridlink.wire.job import SPARE

    run, place = load(run_file, why_no_shares), RunFolder(folder)
    speak_of(run)
    if job_length is not None and not share:
        raise typer.BadParameter("it needs --share. Or end the job by run.end.", param_hint="--for")
    if machines and not seeds:
        raise typer.BadParameter("it needs --seeds.", param_hint="--machines")
    length = chain.job_length(run, job_length)
    place.hold()
    if share not in ("", SPARE):
        parse_share(share)
    config = BrokerConfig(
        name=name or socket.gethostname(),
        machine=machine or socket.gethostname(),
        listen=listen,
        port=port,
        advertise=advertise,
        etcd=etcd.replace(",", " ").split(),
        share=share,
        domain=domain,
        expected_machines=machines or 0,
    )
    addresses = seeds.replace(",", " ").split()
    unused = not place.manifest_file.exists()
    if addresses and not name and share != SPARE:
        broker_setup.refuse_new_host_name(place, config.name)
    config = broker_setup.settle(run, place, config, addresses, token_file, bool(machine))
    if keep_old_grid:
        accept_old_grids(place)

    def run_share() -> int:
        launcher = (
            stand_by(run, place, config, unused, length)
            if share == SPARE
            else PerMachineLauncher(run, place, config, heir=False)
        )
        if isinstance(launcher, int):
            return supervisor.AT_CUT if launcher else 0
        echo = None if quiet else typer.echo
        try:
            status = supervisor.run(
                launcher, cwd=run_file.parent, restarts=restarts, echo=echo, length=length
            )
        except GridlinkError as error:
            if not (launcher.has_lost_machine or REPEATABLE in str(error)):
                raise
            status = supervisor.leave_to_next_job(MachineLost(str(error)))
        if status == supervisor.OUT_OF_TIME:
            chain.count_job(place, launcher.reached, "Start the machines that are lost, or spares.")
        elif status in (0, supervisor.AT_CUT):
            chain.count_whole_job(place)
        return status

    from gridlink import RunHandle
    from gridlink.cli.abandoned_files import taking_back

    while share:
        try:
            with taking_back(RunHandle(place)):
                status = run_share()
        except NameTaken:
            continue
        except MachineLost as error:
            status = supervisor.leave_to_next_job(error)
        raise typer.Exit(supervisor.OUT_OF_TIME if status == supervisor.AT_CUT else status)
    log_as_broker(place.log_file(config.name))
    with taking_back(RunHandle(place)):
        config.serve(place)
