# The full-size checks of 0.5.0

All ran on one 32-core machine that other work kept busy, so their times say nothing.

| Check | Commit | Result |
| --- | --- | --- |
| `gridlink demo --full --steps 50 --step-seconds 0.02`, in blocks and dense | 4eb98ce or a few commits on | 1,492,732,800 values each, none wrong |
| `tests.chaos --halvard`, seed 31: three machines and five brokers killed | 06d44d7 | Every promise held, over 148 steps |
| With `--dense`, seed 32: four machines killed | 8940a37 | The same, over 52 steps |
| In blocks, seed 33: two power cuts and two machines killed | 7a6b932 | The same, over 52 steps |
| `make demo` in a fresh clone | 06d44d7 | No wrong value |
| From the wheel: the demo, and 0.4.0's five pages with programs and its examples `pair`, `fortran` and `energy` | 06d44d7 | All ran unchanged. One page's script needs xarray |

`gridlink demo --full` with its default steps of 2 s was stopped after five minutes in each layout, to free the machine. Its 96 coupled and
96 uncoupled steps need over six.
