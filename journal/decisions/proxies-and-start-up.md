# Proxies, ports and read-only installations

## A proxy's body limit

nginx refuses bodies over 1 MiB by default, and `import` sends 64 MiB. Smaller requests for everyone would multiply the
batches that each shard reads, and a flag is no default. So a 413 halves the request, and `import` remembers the size.
An erasure list is not split, because its id is a hash of the whole list.

The shipped configuration keeps bodies in memory or streams them, since nginx's temporary files would hold message text.

## A port that another program takes

The supervisor checked that a port was free, compiled kernels, and then accepted any listener. A readiness pipe from each child
would have needed a change in every server and could not cover etcd. It now asks psutil whether the child owns the socket.

## Numba's cache

With the installation and the home directory read-only, importing a kernel raised "no locator available". Without a cache,
every process would compile at every start. The command now uses a directory in the temporary directory, but only if no other
user can write to it, because the cache holds code. Without a temporary directory, a node uses its data directory.
