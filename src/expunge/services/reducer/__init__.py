"""The reducer process, which sums the models of fused ensembles on the nodes that store them."""
