"""Programs that use only the public API: the archiver, the viewer and synthetic models."""
