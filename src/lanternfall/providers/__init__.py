"""Where the controller rents real pods: Kubernetes, or an operator's own start and stop commands."""
