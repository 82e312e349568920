# Tokens and authorities are reloaded from their files

[Certificates](certificate-reload.md) were reloaded, but one rotation of a token still took three rolling restarts: 27 restarts on nine nodes. The SDK's `ca_file`, a worker's
authorities and a bucket's keys needed restarts too.

## One mechanism

Everything now goes through `WatchedFiles`, which looks at its files when a value is needed, at most once a second. What derives from a file (the table of token digests, the relay
tokens, the receipt signer, etcd's credentials, an S3 client) is a function of that value, computed once for each content. About 25 call sites took `internal_token` as a value. They now
call `create_internal_pool` or `create_internal_server`, and a test refuses any read of a token from the settings of the start.

- A pool replaces a connection whose token is no longer current, and lets its calls finish. A server checks the connection's token at each frame. Without that, a leaked token would
  outlive `retire` on any open connection.
- A purely lazy check had a hole: an idle process would miss a valid content that an invalid one followed. So each process also looks once a second, and a supervisor passes its last
  valid secrets to each process that it starts.
- The predictor's cache of request heads skips authorization. A predictor takes new tokens within 0.25 s, and clears the cache in the same step: with two steps, a test saw a retired token accepted after the new one worked.
- A worker's relay token came from the enrollment, so following a rotation would have needed a new enrollment, which a replaced cluster would also grant. The enrollment now carries a salt
  that names the cluster, and the worker derives the relay token from its own current token. The first version of this lost a [deliberate rule](../bugs/workers-retired-token-accepted.md), that retiring `worker_token` also ends a worker that
  joined as an admin; its test caught that, and an admin's salt now derives from `worker_token`. One process of a worker copies a node's authorities through the relay.
- obstore has a callback for credentials, but none for authorities, and it would run Python on its own threads. A new client for each content covers both.

## Managed etcd

Its authority derives from `internal_token`. etcd reloads its certificate at each handshake, but reads `--trusted-ca-file` only at its start.

| Option | Verdict |
|---|---|
| Derive the authority from `tombstone_key`, which never changes | No restart, but a leaked secrets file would give write access to the metadata for ever. Today a rotation ends that. |
| A fixed root, with revoked intermediates in `--client-crl-file` | Whoever has the leaked file has the root's key too, and issues another intermediate. |
| A random root for each member, which cross-signs the token's authority | Sound, but every client would need a chain from every member, through a new exchange. |
| **The supervisors restart their members, one at a time** | Chosen. A restart of a member is an ordinary event, which the start rule already covers. |

A member sets a claim, reads its peers' claims, and withdraws for a random time if it sees one. So two never stop at once, and no lock is kept in the store that is being restarted. It also
needs a healthy majority without itself. A member whose tokens are two steps old restarts at once: its own node can no longer reach it, and if all were in that state, none would see a healthy peer.

## Knowing when a step is done

The health cannot say so: a kubelet updates a mounted Secret up to a minute late, and until the first node has it, all nodes agree. `expunge wait-secrets` therefore compares each node's
fingerprint with the operator's file. A gateway asks the supervisors on request, so the leader's heartbeats carry only the error of an invalid file.

## Measured

One run on a loaded machine, with `expunge up --metadata etcd`. Three threads sent predictions, erasures and records by plain HTTP, without any retry, while `internal_token` was rotated. Every one of about 4,000 requests got 200.

| Nodes | Change | Until `wait-secrets` returned | Slowest prediction | Slowest erasure or ingest |
|---|---|---|---|---|
| 3 | Each of the three steps | 10.2 to 11.4 s | 0.20 s | 1.2 s |
| 3 | All three steps in one write, against the manual | 5.3 s | 0.32 s | 2.2 s |
| 1 | Each of the three steps | 4.8 to 5.5 s | 0.02 s | 2.2 s |
| 1 | All three steps in one write | 6.1 s | 1.05 s | 3.0 s |

With objects and archive on Garage, a new key went into `credentials_file` under traffic, and the old one was deleted 3 s later: no request failed, and no log has a refusal. Four `rotate_secrets` faults of the harness, on five
nodes with a worker, kept every promise.

Two digests first covered whole structs, the relay salt and the fingerprint. A release that adds a field changes such a digest, so a worker exited during a rolling upgrade. Neither depends on added fields now.

## Limits

- The authority of workers' predictors derives from `tombstone_key`, and has no file. It could not be rotated until [each token got its own](../bugs/workers-authority-survives-rotation.md).
- Static bucket keys in the TOML file are read once, like all of that file. `credentials_file` is the source that is reloaded.
- A client's token file that is cut short, but not empty, cannot be told from another token.
