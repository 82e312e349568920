"""The process through which the trainers and predictors of a node share their calls to the leader and the grantors."""
