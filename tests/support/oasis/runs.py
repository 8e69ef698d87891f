"""A run file for models that were written for OASIS."""

from tests.support.oasis.jobs import Boxes, eighths

GRID = Boxes("g", (0, 360, 4), (-90, 90, 3), land=[5])
VALUES = eighths(8, 12)


def run_file(job, *models, rest="", options=()):
    tables = (
        f"[components.{m.name}]\noasis = true\nranks = {len(m.cells)}\n"
        f'command = "{job.mpirun(m)}"\n'
        for m in models
    )
    (job.folder / "run.toml").write_text("storage.disposable = true\n" + "".join(tables) + rest)
    return job.gridlink("run", "run.toml", "--dir", "run", *options)
