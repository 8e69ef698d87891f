"""Run files with `recover = "together"`."""

TOGETHER = 'storage.recover = "together"\n'
ARCHIVE = "gridlink archive"
