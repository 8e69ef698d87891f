# A component that had finished was started again on a lost node

**Found by** reading `ComponentSteps.move`, and then on a real Slurm.

**How it showed.** Under `recover = "together"`, the ocean had finished, and a node that it had shared with a slower reader was lost. The spare took over and the
run was rewound. The ocean's step failed to start twice, and the job ended with status 1.

**Cause.** The layout was changed for all components, but only the running ones' steps were made anew.

**Fix.** All steps are. Only the running ones are ended.

**Test.** `test_a_component_that_had_finished_starts_again_without_a_lost_node`.
