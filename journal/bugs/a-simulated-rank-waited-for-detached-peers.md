# A simulated rank waited for detached peers

**Found by** the simulator: seeds 9000229 and 9001849, with `--harsh --varied --dense`. The fault was the simulator's.

A rank over land made all its gets, and waited to close with the rest of its component, as under MPI. The operator then
detached the component. The other ranks ended with `StepReleased`, as promised, and nobody starts those again. The first
rank was in no call of Gridlink's, and waited for ever.

That wait now ends when a rank of a detached component has failed, as `mpirun` would end it.
