# Following the manual without the source

The manual had been split into short pages by a script, and nobody had followed it since. So a model that had not seen the project was given only the README,
`docs/`, `deploy/` and `--help`, and four tasks. No person took part. The machine had no systemd, so the unit's command ran by hand, as root, with three
nodes on loopback, TLS and managed etcd, and 20,000 records. The `sudo`, `systemctl` and `apt-get` lines were not run.

| Task | Finished from the manual alone | What the manual lacked or had wrong |
|---|---|---|
| Deploy three nodes | Yes, healthy after 51 s | `base_port` was only in the reference. The steps did not mention the ports, or that the id type is fixed at the first start. |
| Import, erase a privacy team's CSV, issue receipts | Yes | The example of `receipt --file` had no `--count`, and was refused for the list that `erase` had just accepted. No guide showed a file. The preview was said to list unmatched ids first, which holds only above 20 ids. |
| Back up, erase, lose all three disks, restore | Yes, with one guess | The restore was to run "on a node whose disk survived", and none had. The procedure was spread over three pages, and none said how to check the result. |
| Test restore beside the cluster, on one machine and on three nodes | Yes | The copy's archive was said to be beside the original's. Without `--config` it is in the default location of `up`. Nothing said that the copy's nodes need other addresses. |

After each restore in the table, a preview showed every erased user with records as `already_erased`, including one who was erased after the backup, and the audit passed on 64 of 64 shards.
Importing the source file again suppressed their 20 records. All of the gaps in the table are now filled.

## Other findings

- **Nodes that start on empty disks before the restore**, as the deployment's `enable --now` makes them. The restore still succeeded and kept every erasure, but purges
  then waited for the three lost disks, and `status --wait-healthy` waited with them. The `remove-node` commands in the messages cleared that. With `--restore` from the first start,
  nothing waited. The manual now says both.
- **The manual said `sudo expunge restore`.** With `--replace`, the command itself writes a claim to the archive, with mode 0600. Run as root, it would leave a
  file that the unit's user cannot read. The manual now says `sudo -u expunge`. This follows from the source and the file's mode. It was not reproduced,
  because no unprivileged user could run the test machine's Python.
- **One store crashed and restarted during a restore into a new directory of `up`.** Its three stores each write `awaits-restore` in their common parent directory, through
  one temporary name, and one lost the race to rename it. The restore succeeded.

## What was tried on the prose

The concept pages and guides began with commands or with cases. They now begin with what the page is for, and the overview and the ledger archive each have a worked example. The glossary
had the leader's internal terms but not shard, ledger, gateway or vote, and has gained 25 entries. No second reader has tested the new text.
