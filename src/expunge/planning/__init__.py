"""Capacity planning: the real control state machine, run against simulated trainers in simulated time."""
