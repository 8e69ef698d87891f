"""Resumes a run with another mask."""

from gridlink.launch import local


def remask(run):
    run.down()
    local.up(run.spec, run.folder, remask=True)
