# An empty node can join a rehearsal that runs on one of the first five entries of `nodes`

A node with an empty disk can join a rehearsal instead of its own cluster if its `nodes` lists one of the rehearsal's members, with the same name, host and port,
among the first five entries, or lists most of them. Delete removed machines from `nodes` before a rehearsal uses them, or give the rehearsal other ports.

Status: fixed.

- **Found by:** a review of [the fix for other lists](quorum-empty-node-joins-rehearsal.md).
- **How it showed:** in a unit test, the empty node a lists a to e, and only d answers, with a quorum of d, f and g. Node a adopts it.
- **Cause:** an empty disk knows only its configuration, and a rehearsal has the same secrets. The node gets the same answer if its own cluster has replaced
  every member but d.
- **Fix:** none. Requiring a listed majority of every record was rejected: a node with an outdated list could not join its own cluster.
- **Tests:** `tests/cluster/test_quorum_keeper.py::test_empty_node_ignores_a_copy_on_a_proposed_member`.

## Fix in 0.8.0

With [the declared identity](../decisions/identity-of-connections-and-prefixes.md), a test restore has another cluster id, and refuses the connection. The tests above pass, with the test restore or the replacement declared.
