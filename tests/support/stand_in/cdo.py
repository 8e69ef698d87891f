"""Climatologies as CDO writes them."""

from tests.support.stand_in.datasets import uniform


def yseasmean(days, method=""):
    data = uniform([1, 2, 3, 4], days, method=method, since="2003-01-01")
    return data.assign_attrs(history="cdo yseasmean months.nc seasons.nc")
