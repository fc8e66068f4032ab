"""The campaign that asks whether the controller rents and keeps the pod that each request needs."""
