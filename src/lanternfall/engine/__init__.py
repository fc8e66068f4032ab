"""What runs the model. `interface` says what a pod's agent may ask of an engine; the rest are engines."""
