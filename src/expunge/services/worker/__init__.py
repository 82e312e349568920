"""Trainers and predictors that store nothing, and the relay through which they reach the cluster."""
