# Defaults that apply only to a new cluster

**Problem.** `user_id_type` had to default to `auto`. The specification is hashed into every checkpoint key and compared between
nodes, and tombstones cannot be hashed again. A changed default in `config.py` would make each existing cluster whose file omits
the key refuse to start. A new field would change the digest, and a node of the first release refuses unknown keys.

| Question | Option | Verdict |
|---|---|---|
| Where does a new default live? | In the struct | Rejected: stored specifications and backups are decoded with the same struct. |
| | In `create_founding_specification`, for omitted keys only | Chosen. |
| How is a new field left out? | Filter it in the digest and in `/v1/specification` | Rejected: the identity on the wire, the metadata and backups encode it too, and each would need the filter. |
| | `msgspec.UNSET` as its default | Rejected: every reader of the field would have to handle it. |
| | `omit_defaults`, with the first release's fields exempt | Chosen. msgspec compares by identity, so `__post_init__` restores the default object. |
| How does a node with an empty disk learn the values? | Ask the peers once, and found a cluster if none answers | Not enough: after a power loss no peer answers yet, and the node would store the wrong values. |
| | Wait for the peers | Rejected: the nodes of a new cluster would wait for each other. |
| | Ask once, start, and restart the processes if the recorded identity differs in omitted keys only | Chosen. Until then the identity check keeps the node's processes out of the cluster. |

A node that sets a key to another value than the cluster's inherits nothing, and is refused as before.
`tests/cluster/test_founding.py` starts a wiped node together with its peers.
