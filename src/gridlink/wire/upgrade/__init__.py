"""What only the manifests of earlier releases need."""
