"""The controller core: sizes the pools against prices."""
