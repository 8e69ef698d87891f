"""What earlier releases left of an edit. Only a whole stopped run shows that."""
