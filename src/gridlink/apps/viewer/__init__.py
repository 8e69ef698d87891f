"""The viewer: a consumer that shows its reads, and the run, on a web page."""
