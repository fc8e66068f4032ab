"""The APIs that clients speak: how each reads a request's body."""
