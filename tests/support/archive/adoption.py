"""`gridlink adopt`, and archives as the releases before it left them."""

import json
import os
import re
import shutil

import pytest
from msgspec.structs import replace

from gridlink import ConfigError, RunHandle
from gridlink.apps.archive import hooks
from gridlink.apps.archive.zarr_series import every_series
from gridlink.util.outside import manifest
from gridlink.util.outside.stretches import EARLIER
from tests.harness import cli


def adopt(run, *words):
    done = cli("adopt", "--dir", getattr(run, "dir", run), *words)
    assert done.returncode == 0, done.stderr
    return done.stdout + done.stderr


def snapshot(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def asked(run, *folders):
    """The run's start is refused, and changes nothing in those folders."""
    before = [*map(snapshot, folders)]
    with pytest.raises(ConfigError, match="gridlink adopt"):
        run.up()
    assert [*map(snapshot, folders)] == before
    return run


def adopted(run, *folders):
    adopt(asked(run, *folders))
    return run


def refused_rewind(run, to, *folders):
    before = hooks.past(RunHandle(run.dir)).rewinds, *map(snapshot, folders)
    done = cli("rewind", "--dir", run.dir, "--to", to)
    assert done.returncode == 1 and "gridlink adopt" in done.stderr, done.stderr
    assert (hooks.past(RunHandle(run.dir)).rewinds, *map(snapshot, folders)) == before
    return done.stderr


def forget_which_starts_wrote(out):
    """Any backup then takes the files for its own, as a run does those from before a power cut."""
    for name in manifest.names(out):
        page = manifest.read(out, name)
        page.stretches = [replace(each, start=EARLIER) for each in page.stretches]
        manifest.write(out, name, page)


def as_left_by(release, home, out):
    """Put that release's notes in the place of the manifest. Call it after each of its jobs.

    A read is taken to end its file, as with a lag of 0 or of one period.
    """
    if not release:
        return
    handle, home = RunHandle(home := getattr(home, "dir", home)), home.resolve()
    place, run_id = handle._folder.seal_name(), hooks.earlier_folder(handle).lineage[-1]
    for name in manifest.names(out):
        page = manifest.read(out, name)
        work = out / f".gridlink/{name}-{page.content}"
        series = next(each for each in every_series(name, out) if each.names())
        ends, written = series.ends_from(0), series.written()
        for stretch in (each for each in page.stretches if not each.start.startswith(EARLIER)):
            own = [file for file, end in ends.items() if stretch.first <= end <= stretch.last]
            life = re.sub(r"\W", "", stretch.start)
            (note := home / "lives" / place / life).parent.mkdir(parents=True, exist_ok=True)
            signature, is_noted = work / f"{place}-{life}..life", release == "0.7.0"
            note.write_text(str(stretch.last) * is_noted)
            signature.write_text(f"{ends[own[0]]} {stretch.last}" * is_noted)
            os.utime(signature, ns=(written[own[0]],) * 2)
        shutil.rmtree(writers := out / f".gridlink/{name}.writers", ignore_errors=True)
        writers.mkdir()
        last = page.stretches[-1]
        (writers / f"{page.content}.{run_id}.0.72.{last.last}.{len(page.rewinds)}").touch()
        if release == "0.7.0":
            (writers / f"{page.content}.rewinds").write_text(json.dumps(page.rewinds))
            (writers / f"{run_id}.home").write_text(f"{place} {home}")
            (writers / "ends").write_text("open" if last.lag else "closed")
    shutil.rmtree(out / manifest.FOLDER)
    for notes in ["@progress", *["@places"] * (release != "0.7.0")]:
        shutil.rmtree(home / "archive-folders" / notes, ignore_errors=True)
