"""The demo as a person sees it: what is running, and a progress bar."""

import shutil
import sys
import tempfile
from pathlib import Path

from rich.console import Console
from rich.progress import MofNCompleteColumn, Progress

from gridlink.apps.demo import driver
from gridlink.apps.demo.scenario import MODELS, Scenario
from gridlink.apps.demo.summary import Summary, summarize


def run_with_progress(scenario: Scenario, keep_in: Path | None) -> Summary:
    """Without `keep_in`, the run's folder is temporary, and is left only if the run fails."""
    directory = keep_in or Path(tempfile.mkdtemp(prefix="gridlink-demo-"))
    try:
        driver.prepare(scenario, directory)
        _run(scenario, directory)
    except (KeyboardInterrupt, SystemExit):
        if not keep_in:
            shutil.rmtree(directory)
        raise
    summary = summarize(directory)
    if not keep_in and not summary.faults:
        shutil.rmtree(directory)
    return summary


def _run(scenario: Scenario, directory: Path) -> None:
    console = Console(stderr=True, markup=False, highlight=False, soft_wrap=True)
    models = " + ".join(f"{scenario.ranks[name]} {name}" for name in MODELS)
    consumers = ", an archiver and a viewer," if scenario.consumers else ""
    console.print(
        f"{models} ranks ({scenario.layout}){consumers} "
        f"on {scenario.machines} simulated machines in {directory}"
    )
    url_file = directory / "viewer.url"
    url = ""
    columns = (*Progress.get_default_columns(), MofNCompleteColumn())
    with Progress(*columns, console=console, transient=True, refresh_per_second=4) as bar:
        task = bar.add_task("Setting up", total=scenario.steps)

        def watch(job: driver.Job) -> None:
            nonlocal url
            if not url and url_file.exists():
                is_private = (
                    sys.stderr.isatty()
                )  # Others may read a log, and the address has a key.
                url = url_file.read_text().strip() if is_private else f"the address in {url_file}"
                console.print(f"Watch it at {url}")
            if done := job.exchanges:
                bar.update(task, description="Stepping", completed=done - 1)

        driver.run_here(directory, watch)
