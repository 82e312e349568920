"""Sums the models of a fused ensemble where they are stored, so that a predictor receives one sum for each version."""
