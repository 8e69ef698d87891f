"""What the words of a component's command say about whose exit status it gives."""

import operator
import re
from itertools import starmap

_ONLY_PYTHON = re.compile(r"\s*(?:exec\s+)?\S*python[\d.]*\s(?:[^|;&\n]|>&)*\s*")
_FORGIVES = re.compile(
    r"\|\|\s*(?:true|:|exit\s+0|(?:test|\[)\s[^|;&)\n]*)[\s;)}]*(?:[\d&]?>[>&]?\s*[^\s|]+\s*)*(?:$|\|)"
)
"""With nothing after it but a pipe. Otherwise it is another program's failure that is forgiven."""
_TEST = re.compile(r"\|\|\s*(?:test|\[\[?)\s[^|;&)\n]*")
_COMPARISON = re.compile(r"""\$(?:\?|\w+)"?\s+(==?|!=|-eq|-ne|-[lg][te])\s+["']?(\d+)""")
_SIGNS = {"=": "-eq", "==": "-eq", "!=": "-ne"}
_CRASHES = (1, 2, *range(126, 256))
"""Those of Python and Fortran, and of a shell whose program was not found or was killed."""
_GROUP = re.compile(r"[({][^(){}]*[)}]|\b(?:if|for|while|case)\s.*?\s(?:fi|done|esac)\b", re.DOTALL)
_NEXT_STATEMENT = re.compile(r";|[^\s&|({][ \t]*\n")
_INNER_SHELL = re.compile(r"""\b(?:ba|da|k|z)?sh\s+-\w*c\s+(['"])(.*?)\1""", re.DOTALL)
_PIPE = re.compile(r"(?<![|>])\|(?!\|)")
_QUOTED = re.compile(r"""\\.|'[^']*'|"[^"]*"|`[^`]*`|\$\([^()]*\)""", re.DOTALL)


def is_only_python(command: str) -> bool:
    """Its status is the program's own verdict, whatever became of that program's children."""
    return bool(_ONLY_PYTHON.fullmatch(command))


def forgives(command: str, status: int | None = None) -> bool:
    """Whether it turns this failing status, or some, into 0 on purpose.

    A clause that names its statuses forgives no others. Unless it covers the whole command, it
    may be another program's, and so never forgives the status of a crash.
    """
    for test in _TEST.findall(command):
        if not _COMPARISON.search(test):
            continue
        is_named = status is None or _passes(test, status)
        if is_named and status and status not in _CRASHES:
            return True
        command = command.replace(test, "|| true" if is_named else "|| false")
    return _forgives_all(_shell_words(command).strip())


def has_pipe(command: str) -> bool:
    return bool(_PIPE.search(_shell_words(command)))


def _passes(test: str, status: int) -> bool:
    def holds(sign: str, number: str) -> bool:
        return bool(getattr(operator, _SIGNS.get(sign, sign)[1:])(status, int(number)))

    options = filter(None, map(_COMPARISON.findall, test.split(" -o ")))
    return any(all(starmap(holds, comparisons)) for comparisons in options)


def _forgives_all(words: str) -> bool:
    """After several statements, the words do not say whether the last is the model's."""
    if not (clause := _FORGIVES.search(words)):
        return words in ("true", ":")
    before = words[: clause.start()]
    while _GROUP.search(before):
        before = _GROUP.sub("_", before)
    return not _NEXT_STATEMENT.search(before)


def _shell_words(command: str) -> str:
    """Those that a shell reads as its own, with a plain word in place of each quotation."""
    return _QUOTED.sub("_", _INNER_SHELL.sub(r"\2", command))
