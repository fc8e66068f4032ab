"""Which pods should serve a request."""
