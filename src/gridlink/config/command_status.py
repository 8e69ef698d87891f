"""What the words of a component's command say about whose exit status it gives."""

import re

_ONLY_PYTHON = re.compile(r"\s*(?:exec\s+)?\S*python[\d.]*\s(?:[^|;&\n]|>&)*\s*")
_FORGIVES = re.compile(
    r"\|\|\s*(?:true|:|exit\s+0|(?:test|\[)\s[^|;&)\n]*)[\s;)}]*(?:[\d&]?>[>&]?\s*[^\s|]+\s*)*(?:$|\|)"
)
"""With nothing after it but a pipe. Otherwise it is another program's failure that is forgiven."""
_INNER_SHELL = re.compile(r"""\b(?:ba|da|k|z)?sh\s+-\w*c\s+(['"])(.*?)\1""", re.DOTALL)
_PIPE = re.compile(r"(?<![|>])\|(?!\|)")
_QUOTED = re.compile(r"""\\.|'[^']*'|"[^"]*"|`[^`]*`|\$\([^()]*\)""")


def is_only_python(command: str) -> bool:
    """Its status is the program's own verdict, whatever became of that program's children."""
    return bool(_ONLY_PYTHON.fullmatch(command))


def forgives(command: str) -> bool:
    """Whether it turns a failing status into 0 on purpose."""
    return bool(_FORGIVES.search(_shell_words(command)))


def has_pipe(command: str) -> bool:
    return bool(_PIPE.search(_shell_words(command)))


def _shell_words(command: str) -> str:
    """Those that a shell reads as its own, with a plain word in place of each quotation."""
    return _QUOTED.sub("_", _INNER_SHELL.sub(r"\2", command))
