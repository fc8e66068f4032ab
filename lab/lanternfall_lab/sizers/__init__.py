"""The sizers that ours is measured against, and the `hindsight` optimum. Entry points add them to `--sizer`."""
