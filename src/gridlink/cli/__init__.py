"""The commands. They hold no logic of their own."""

from gridlink.util import module_cache

module_cache.stop_using()  # A command may come before any launcher has checked it.
