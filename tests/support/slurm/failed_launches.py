"""A Slurm step that lacks one of its tasks."""


def lacking_task_4(run):
    """Its node cannot open its log. Gives srun's setting, by its new name and its old."""
    for task in range(4):
        (run.path / f"task{task}").mkdir()
    return 'env = { SRUN_OUTPUT = "task%t/out", SLURM_STDOUTMODE = "task%t/out" }'
