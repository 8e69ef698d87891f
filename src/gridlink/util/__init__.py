"""Small tools for files, processes and messages, which know nothing of coupling."""
