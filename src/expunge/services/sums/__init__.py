"""Sums of the voters of a fused ensemble, and the calls by which predictors and reducers exchange them."""
