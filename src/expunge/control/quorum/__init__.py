"""The quorum's members, and the leases that they grant."""
