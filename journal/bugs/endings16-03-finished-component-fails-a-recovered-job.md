# A finished component fails a job that has recovered

`endings16/03`

**Found by** an independent tester (a model).

**How it showed.** One model had checkpointed and exited when all brokers were killed. The other restarted and finished, and `run` then gave `DataLost`. 0.5.0 gave 0. The next job succeeds.

**Fix.** The coordinator does not know whether the finished model's last puts were on disk. So the supervisor starts that model again with the others. Under `--share` it can do so only for components on its own machine.

**Test.** `tests/known_issues/test_detaches_and_exits.py`.
