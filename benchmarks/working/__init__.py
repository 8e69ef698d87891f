"""The demo of this checkout replaces the installed one, so every release gets the same models."""

from pathlib import Path

from gridlink.apps import demo

demo.__path__ = [str(Path(__file__).absolute().parents[2] / "src/gridlink/apps/demo")]
