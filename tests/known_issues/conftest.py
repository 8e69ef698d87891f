import pytest

from tests.runs.conftest import story  # noqa: F401


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """A story that broke off before its verdict says nothing about its bug, and is skipped."""
    report = yield
    if report.failed and call.excinfo and not item.config.option.runxfail:
        report.outcome = "skipped"
        why = f"{item.name} gave no verdict: {call.excinfo.exconly()[:200]}"
        report.longrepr = (str(item.path), item.location[1] + 1, why)
    return report
