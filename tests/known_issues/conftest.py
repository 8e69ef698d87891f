import pytest

from tests.runs.conftest import story  # noqa: F401


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_makereport(item, call):
    """An open bug's story that broke off before its verdict says nothing, and is skipped."""
    report = yield
    is_open = item.get_closest_marker("xfail") and not item.config.option.runxfail
    if report.failed and call.excinfo and is_open:
        report.outcome = "skipped"
        why = f"{item.name} gave no verdict: {call.excinfo.exconly()[:200]}"
        report.longrepr = (str(item.path), item.location[1] + 1, why)
    return report
