"""Starting and supervising brokers and components."""
