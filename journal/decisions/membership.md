# Membership, and disks that leave

## Problem

One dictionary said who holds copies and who must sweep. A new disk id overwrote a member's record, and `remove-node`
stopped a running store's sweeps. Both gave `purged` while a live machine had the text.

## A node with another disk

| Option | Verdict |
|---|---|
| Every replaced disk id blocks purges until it is declared destroyed | Rejected. A wiped node is documented to need no action. It would also miss a copied directory, which keeps its id. |
| The new store deletes the old directory | Rejected. After a mistyped `--data-directory`, that destroys a good replica. |
| **A changed path, or a changed host and disk, blocks purges until the old directory is gone** | Chosen. On the same host the store sees that by itself. |

A disk that is swapped or unmounted at the same path still counts as destroyed: it cannot be told from a wiped one. Nor is a
move noticed before the node has once reported its path, which release 0.1 did not.

## A removed node that runs

| Option | Verdict |
|---|---|
| Refuse `remove-node` | Rejected. It breaks scripts, and the operator would stop the node and leave the text there. |
| Delete its objects at once | Rejected. Removing several running nodes in a row would delete last copies. |
| **It sweeps, pushes each copy to the owners, and deletes it once they confirm** | Chosen. Purges wait for it only while it polls, since its disk was declared destroyed. |

Such a store must sweep but holds no copies, so `control/membership.py` answers those questions separately.
