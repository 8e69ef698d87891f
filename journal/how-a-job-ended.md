# What the viewer says of a job's end, and whom it blames

**Problem.** Trials in Chromium found four faults in 0.7.0.

| Fault | Cause |
| --- | --- |
| A model that closed in `finally`, or failed after its close, read as "The run has finished". So did a job that `--for` ended half way | The page inferred a finish from the closes |
| Under `up` and `down`, an exception read as a deliberate stop | Any stop that no supervisor had called a failure passed for one |
| Under `together`, a crash stranded the page on an abandoned map | The next viewer had another port and key |
| A frozen rank was blamed on a healthy one in 5 of 8 trials | Its peers waited in the model's own sum, so one of them was the end of the chain of waits |

## The end

The supervisor now adds its verdict to the stop note, and only that can say "finished". A rank's status tells whether it closed on an exception.
Without a verdict, the page names a rank that had died before the stop, and otherwise says only what the brokers know.

| Rejected | Why |
| --- | --- |
| Call it finished if the closes come at `run.end` | A model can still fail as it writes its last files |
| Have ranks write exit notes under `up` too | A rank that is started by hand need not be able to write to the run's folder, and a missing note proves nothing |

The price: a run under `up`, and a viewer without `--stay`, end on "All the models have closed their links", never on "finished".

## The address

| Option | Verdict |
| --- | --- |
| Keep the port and the key for the job | Between two viewers anyone may take the port, and an open tab would hand them a key that later opens the page |
| Keep the viewer's process through a rewind | It needs an exception to the rule that a rewind restarts every task |
| The supervisor holds the socket | `srun` passes no socket on |
| **Each viewer chooses the next one's key, and a greeting** | The tab sends that key only to a listener that has the greeting. It needs nothing of the launchers |

If the next viewer starts on another node, or finds the port taken, the tab still has to be given the new address.

## The blame

The overview now puts a lost or suspended rank before any that is merely late. The chains of waits are unchanged, since they cannot see into MPI.
In the demo with 15 model ranks, the page named the stopped rank in 8 trials of 8, after 0.4 to 1.5 s.

A rank that spins or sleeps while its peers wait in MPI still looks like them. And while the demo makes its steps without the coupler, the page says
that the archiver waits for a rank which makes no call. That is true, so it stays.
