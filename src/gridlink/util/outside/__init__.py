"""Archives and recordings: which run folder wrote their files, and which may change them."""
