# One systemd unit for each node

## One unit, not one for each role

The supervisor already restarts each process and stops them in order: a predictor releases its lease through the leader,
and the leader needs the ledger and etcd to hand over. A unit for each role would repeat that order in a second place,
and was not built. `KillMode=mixed` keeps systemd from signalling every process at once. `Type=exec` was preferred to
`notify`, because the first node cannot become ready before the other two are started, so `systemctl start` would block.

## The trial

Three virtual machines of 4 cores, and a fourth as the client, over a tunnelled network with a 2 ms round trip. 64 shards,
300,000 records, TLS, managed etcd 3.4.23, and the shipped unit unchanged. One run.

The machines did not boot systemd, so systemd 252 ran as PID 1 of new pid, mount and cgroup namespaces, with journald and
empty stand-ins for the standard targets. The commands of `docs/deployment.md` ran as root, except that the etcd binary
was copied, and pip read a directory of wheels. **Not exercised:** `apt-get install`, `systemctl mask etcd`, starting at
boot, and `MemorySwapMax` and `OOMPolicy`, for which that cgroup tree had no memory controller. The processes ran as
`expunge`, with no capabilities, a seccomp filter and a read-only root file system.

Three SDK clients sent predictions, single erasures and single records throughout.

| Event | Time | Failed requests | Slowest prediction, ingest, erasure |
|---|---|---|---|
| First start, with compilation | 20 s to listening | | |
| Restart of each node in turn; each was the leader at its turn | 1.8-2.0 s to stop, then 8.5-9.7 s to `--wait-healthy` | 0 of 3,572, 265 and 253 | 0.07 s, 0.32 s, 0.34 s |
| SIGKILL of the leader's supervisor, which systemd restarted | 10.1 s to `--wait-healthy` | 0 of 1,355, 86 and 29 | 0.04 s, 2.3 s, 7.5 s |

The 7.5 s fit a takeover of 2 s plus the dead predictor's lease of 5.25 s. A drained node releases its lease and resigns,
which is what the ordered stop gains. Afterwards an erasure was purged, all 64 shards passed an audit, and no log had an error.

## The second trial: the documents before the release

Commit 25c9233, on four virtual machines of 3 cores and a client of 2, with the same network, namespaces, shard count and
record count. One run. The shell blocks of steps 1 to 3 of `docs/deployment.md` were extracted from the page and run
unchanged, with `apt-get` and pip reading local directories of packages. A crash was a SIGKILL of systemd, which ends its
pid namespace, and a boot was a new systemd.

| Procedure | Result |
|---|---|
| Installation, including `systemctl mask etcd` and `apt-get install` | Healthy 31 s after the first start. |
| Five tokens on eight routes, health probes, the OpenAPI document | As documented. |
| Prometheus 2.42 with the shipped files | Six targets up; both example queries return values. |
| One rolling restart that added a node, changed `[serving]`, renewed a certificate and replaced a token | All applied. 1.8-2.0 s to restart, then 9.5-10.6 s to `--wait-healthy`. 0 failures in 3,962 predictions, 297 ingests and 292 erasures; the slowest took 0.06 s, 0.26 s and 0.27 s. |
| Crash of the fourth node, `remove-node`, return with the old disk, then with an empty one | The purge waited, then finished. The old disk was refused, and the empty one joined. |
| Crash of the leader, and a boot with an empty disk | Healthy after 13 s. 0 failures in 1,056, 73 and 50 requests; the slowest took 0.06 s, 2.8 s and 8.1 s. |
| One node down and another rebooted; `--trust-disk`; replacement of the first | The node waited with the documented messages, and resumed with the flag. |
| Backup and restore on four nodes | 9 s. The 171 records erased since the backup stayed erased, and 64 shards passed an audit. |
| Restore after two of the first three disks were lost | **Deadlocked**, see below. After the workaround, the same result as above. |
| An existing etcd (three members on one machine, TLS, a user limited to the prefix) with Garage | Import, purge, backup, restore and audit passed. |
| etcd's quota exceeded | The documented reason was logged, and the runbook's commands restored service. |

**The documents were wrong about flags.** They said to start `expunge node --config FILE --name NAME --restore`. On a
systemd installation, that command creates an empty `./expunge-data` in place of using `/var/lib/expunge`. `expunge restore`
also failed in the directory of step 2, which has no `tls/`. `docs/operations.md` now adds a flag through a copy of the unit
in `/run`. That keeps the user and the sandbox, and a boot removes a forgotten `--trust-disk`.

**The deadlock.** With all three `etcd` directories empty and `--restore` on each node, one member started and wrote its
three bootstrap entries before the others polled. Those two were then behind. `--restore` implies `trusts_disk`, so each
reported `is_exempt`, and `can_start_election` made each wait for the other. Neither was trusted in fact, because its
start counter was 0. Three nodes on loopback reproduced it at the first attempt. Another start with `--restore` stays
deadlocked, and one start without it cleared the state. [It is fixed](managed-etcd-rejoin.md#two-members-that-waited-for-each-other).

**Not exercised:**

- A real boot, `MemorySwapMax` and `OOMPolicy`: the machines do not boot systemd, and its cgroup tree had no memory controller.
- That the mask keeps the package's etcd from starting: the image's `policy-rc.d` forbids that start anyway.
- AWS S3, and S3 over TLS: no such service was reachable. Garage ran over HTTP, with `allow_plaintext`.
- `--allow-two-ledgers` and `--allow-lost-ledger`: the empty ledger nodes copied the survivor, so the restore needed neither.
- The 503 of a gateway without a leader: the probes timed out after 5 s and 9 s, before it answered.
- For lack of time: etcd 3.5, a load balancer, firing alerts, the status page in a browser, and the runbooks for a
  deadline, a failed audit, a corrupt object, a full disk and overload.

## A host name on loopback

A node listens on the address of its `host`, and Debian maps a machine's own name to 127.0.1.1. Such a node would start,
and wait for ever for peers that cannot reach it. The trial's machines had no such line; the check was added from reading
the code, and has a unit test only.
