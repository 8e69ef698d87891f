import signal
from dataclasses import replace
from typing import Annotated

import typer

from gridlink.cli import consumer_options as options
from gridlink.cli.options import Folder, period
from gridlink.config.times.periods import longest


def command(
    directory: Folder,
    port: Annotated[
        int, typer.Option(min=0, max=65535, help="On 127.0.0.1.", show_default="any free one")
    ] = 0,
    grid: Annotated[
        str,
        typer.Option(
            help="The map's size, or the file of a rectilinear grid.",
            show_default="the run file's, a regional model's, or 360x180",
        ),
    ] = "",
    region: options.Region = "",
    history: Annotated[
        int, typer.Option(min=1, help="MiB of past snapshots to keep for the time slider.")
    ] = 512,
    stay: Annotated[
        bool, typer.Option("--stay", help="Keep serving the page after the run has ended.")
    ] = False,
    component: options.Component = "",
    sources: options.Sources = None,
    fields: options.Fields = "",
    every: Annotated[str, options.guest("The period of the snapshots.", "every step")] = "",
    method: Annotated[
        str, options.guest("How to regrid. Use nearest for classes.", "conservative")
    ] = "",
    strays: options.Strays = "",
    name: options.Name = "",
) -> None:
    """Serve a page with live maps of a run's fields, and the state of the run."""
    from gridlink import RunHandle
    from gridlink.apps.choices import chosen_grid, guest_inputs
    from gridlink.apps.consumer import Consumer
    from gridlink.apps.viewer.viewer import view

    options.refuse_for_component(
        component,
        **{"from": sources, "fields": fields, "every": every, "method": method, "name": name},
        strays=strays,
    )
    handle = RunHandle(directory)

    def with_inputs(consumer: Consumer) -> Consumer:
        if component:
            return replace(consumer)
        run = handle.spec()
        inputs = guest_inputs(run, sources or [], options.names(fields), 1, strays, method=method)
        for keys in inputs.values() if every else ():
            keys["every"] = max(keys["every"], period(run, every), key=longest)
        return replace(consumer, inputs=inputs)

    # A guest that is ended, or whose terminal closes, must leave rather than hold the run. And an
    # open page is told why its viewer has gone.
    for ending in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(ending) is signal.SIG_DFL:
            signal.signal(ending, signal.default_int_handler)
    name = component or name or "guest_viewer"
    consumer = with_inputs(Consumer(handle, name, grid=chosen_grid(grid, region)))
    view(consumer, port, history=history << 20, stay=stay, renewed=with_inputs)
