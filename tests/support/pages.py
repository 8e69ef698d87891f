"""Follows a page of the docs as a reader would.

A block marked `file=NAME` is saved. In a `console` block, each `$` line is run, and the lines under
it must appear in its output, in order.
"""

import re
import signal
import subprocess

from tests.harness import REPOSITORY

_BLOCK = re.compile(r"^```(\w+)(?: file=(\S+))?\n(.*?)^```", re.MULTILINE | re.DOTALL)


def follow(page, folder):
    """Returns the number of commands that it ran."""
    commands = 0
    for language, name, text in _BLOCK.findall((REPOSITORY / "docs" / page).read_text()):
        if name:
            (folder / name).write_text(text)
        elif language == "console":
            for entry in re.split(r"^\$ ", text, flags=re.MULTILINE)[1:]:
                command, *promised = entry.splitlines()
                output = shell(command, folder)
                in_order = ".*".join(map(re.escape, promised))
                assert re.search(in_order, output, re.DOTALL), f"$ {command}\n{output}"
                commands += 1
    return commands


def shell(command, folder):
    """The output of a command that must succeed."""
    with subprocess.Popen(
        ["bash", "-c", command],
        cwd=folder,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
    ) as process:
        try:
            output = process.communicate(timeout=400)[0]
        except subprocess.TimeoutExpired:
            process.send_signal(signal.SIGTERM)  # the examples and `gridlink run` clean up on it
            output = process.communicate()[0] + "\n(timed out)"
    assert process.returncode == 0, f"$ {command}\n{output}"
    return output
