"""The Halvard run with synthetic models, in which every value that is read has a known answer."""
