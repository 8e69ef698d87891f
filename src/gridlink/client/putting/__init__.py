"""A put: from the model's arrays to a saved piece."""
