"""Programs that join a run as any model does, or watch one."""
