"""Ensemble versions: their voters, their activation and their enforcement."""
