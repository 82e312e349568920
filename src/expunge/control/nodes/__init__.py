"""The nodes, their disks and their training slots."""
