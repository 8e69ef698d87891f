"""What an archive's files hold, apart from which run wrote them."""

from pathlib import Path

import netCDF4

IDENTITY = ("run_id", "parent_run_id", "branch_date")


def anonymous(labels):
    return {name: label for name, label in labels.items() if name not in IDENTITY}


def held(path):
    """Every other attribute, and each variable's form, compression and bits."""
    with netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        found = file.variables.values()
        variables = [(repr(v), v.chunking(), v.filters(), v[:].tobytes()) for v in found]
        return file.data_model, anonymous(vars(file)), variables


def contents(run_folder):
    """By name, without the files that were taken back."""
    archive = Path(run_folder) / "archive"
    found = {str(file.relative_to(archive)): file for file in archive.glob("**/*.nc")}
    return {name: held(file) for name, file in found.items() if "rewound" not in name}
