"""A link that leads to another file is a change, though both files have one size and date."""

import os
from types import SimpleNamespace

import numpy as np

from gridlink import Grid
from tests.support.grids.gridfiles import write
from tests.support.grids.mapped import path  # noqa: F401


def test_a_mask_is_read_anew_once_its_name_leads_elsewhere(path, monkeypatch):  # noqa: F811
    def in_one_second(file, stat=os.stat, **options):
        found = stat(file, **options)
        if str(file) != str(link):
            return found
        facts = {name: getattr(found, name) for name in dir(found) if name.startswith("st_")}
        return SimpleNamespace(**facts | {"st_mtime_ns": 10**9, "st_ctime_ns": 10**9})

    link = path.with_name("mask.nc")
    monkeypatch.setattr(os, "stat", in_one_second)
    for every in 2, 3:
        wet = np.arange(80 * 160).reshape(80, 160) % every == 0
        write(path.with_name(f"{every}.nc"), {"wet": ("y x", wet * 1)})
        link.unlink(missing_ok=True)
        link.symlink_to(f"{every}.nc")
        grid = Grid.from_file(path, mask_file=link, mask="wet", mask_keep=1)
        assert np.array_equal(grid.mask, wet)
