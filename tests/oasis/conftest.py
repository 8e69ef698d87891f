from tests.support.oasis.puppet import new_job, puppet

__all__ = ["new_job", "puppet"]
