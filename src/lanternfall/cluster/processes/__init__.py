"""What each kind of process does once it has been started. `roles` chooses among them."""
