"""Rents pods from Kubernetes: one cluster, or one namespace, for each region."""
