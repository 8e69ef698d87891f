"""Now `util.durable`."""

from gridlink.util.durable import sync_folder, write_whole

__all__ = ["sync_folder", "write_whole"]
