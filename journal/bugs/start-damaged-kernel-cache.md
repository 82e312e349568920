# A damaged kernel cache stopped every start

Numba renames its cache files into place without a sync, so a power loss soon after a compilation can leave them empty. `up` then exited with an EOFError, each time.

Every command then deleted the cache files that do not end as a pickle does, which takes 5 ms. Catching the error in the model's preparation was rejected,
because the gateway and the command line load other kernels. [A checksum](kernel-cache-has-no-checksum.md) has replaced that check.
