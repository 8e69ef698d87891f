"""What only the folders of earlier releases need."""
