from tests.runs.conftest import story  # noqa: F401
