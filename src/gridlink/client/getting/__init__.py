"""A get: from a read's rows to the model's frame."""
