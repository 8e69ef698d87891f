"""Methods that take values at centres, and do not conserve."""
