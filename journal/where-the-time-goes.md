# Where the time goes

## The questions

One host cannot answer these. Its 960 ranks share 32 cores, its brokers share one disk, and its network is loopback.

| Question | Machines |
| --- | --- |
| How long does Halvard take inside a scheduler's job, and with `recover = "together"`, beside the hardware's limit? | 60 |
| In each phase, do the machines compute, send, write or wait? | 60 |
| Which machines finish last, and why? | 60 |
