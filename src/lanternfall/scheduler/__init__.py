"""The scheduler core: plans each request, asks pods for it, and releases its tokens."""
