"""A get into the model's own arrays."""
