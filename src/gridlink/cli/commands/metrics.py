import signal
from typing import Annotated

import typer

from gridlink.cli.options import Folder


def command(
    directory: Folder,
    port: Annotated[
        int | None,
        typer.Option(min=0, max=65535, help="Serve them on this port instead of printing once."),
    ] = None,
    listen: Annotated[str, typer.Option(help="The address to serve on.")] = "127.0.0.1",
) -> None:
    """Give the run's status as Prometheus metrics."""
    from prometheus_client import generate_latest, start_http_server

    from gridlink import RunHandle
    from gridlink.apps.monitor.metrics import registry

    metrics = registry(RunHandle(directory))
    if port is None:
        typer.echo(generate_latest(metrics), nl=False)
        return
    server, _ = start_http_server(port, listen, metrics)
    typer.echo(f"Metrics are at http://{listen}:{server.server_port}/metrics")
    signal.pause()
