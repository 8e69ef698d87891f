"""The run's folder as a whole: who serves it, whose it is, its history, and what a stop left."""
