# Certificates are reloaded from their files

A node kept serving its first certificate after the files were replaced. Once it expired, new clients failed while the health was `healthy`.

| Option | Verdict |
|---|---|
| SIGHUP | Someone must send it, and an orchestrator that renews a mounted file does not. |
| The supervisor watches, and tells its processes | One validation, but a new channel to every process, and the commands that run beside a node would lack it. |
| A thread in each process | It survives no fork, and polls for ever in a process that gets no connection. |
| **Each process looks at the files when it needs them, at most once a second** | Chosen. It costs three `stat` calls, which the kernel answers from its cache. |

A listening socket is bound to one context, and loading a certificate into that context leaves it broken if the key then fails. So the listener's context has no certificate, and its
server-name callback switches each connection to the last complete pair. gRPC cannot change a channel's credentials, so the client of an existing etcd opens a new channel.

The old alert fired 30 days before the end, and so always for a certificate of a day. The warning now starts at a quarter of the lifetime, since cert-manager renews at a third.

Tokens, the SDK's `ca_file` and a worker's authorities [followed later](secret-reload.md).
