# Whole sums in rows of nodes

## Problem

When many models change, as in a wave, a [whole sum](striped-sums.md) is the cheapest form. But each of its 16 stripes was added up by one reducer, which called every
owner and then served every node. So that reducer's bytes and calls grew with the number of nodes, and more machines lengthened a wave's tail.

## Roofline

Each node must send its partial sum and receive the whole one: A each way. In the mean it also forwards A. With A = 1.5 MB and 45 MB/s those two serial steps take 67 ms,
at any node count. Adding a changed model takes 0.15 ms, so 1,024 replaced models on 48 nodes add 7 ms.

## Options

| Option | The busiest node sends; calls, at 200 nodes | Outcome |
|---|---|---|
| 16 stripes, flat | 19 MB; 216 | Replaced |
| One stripe for each node | 2 A; 400 | Not built: the calls alone take over 120 ms |
| A tree with a root | 4 A for each level in series | [Failed earlier](striped-sums.md) |
| Rows of 16, and a root for each column | 2 A + A x rows / 16; 32 + rows | **Chosen** |
| The same, with each stripe split again among its column | 2.1 A; 32 + 2 x rows | Not built: each message would carry 192 checksums |

Below 32 nodes there is one row, which is the earlier design. The root's share still grows, by A for each 256 nodes.

A relay makes one call, so no other call shows that its root is late. It has a fixed delay of 0.9 s, which is below that of its own callers. Repeating that call
is safe in an overload, because a second root asks for the rows' stripes, which are cached or in progress, and starts no partial sum.

**Wrong guess: that any node can be the substitute.** With a pseudorandom one, a dead node cost 1.6 s in the simulation. Its row replaced it as a relay after 0.7 s, the
substitute root then called it as a row's reducer, and that one's substitute called it as an owner. The next version cost 0.6 s again, where other substitutes had not noticed yet.
The substitute is now the next node of the same row or column, which has called the dead node from the start. It must be in another zone, because a
row can lie in one zone.

## Naming the voters

A set's digest is the sum of its voters' hashes, so it follows from the preceding set's digest and the changes. The same holds for its checksum, and for its division among
owners and rows. A predictor sends its changes since its last request, against a digest that the reducer returned. What remains for each voter of the ensemble is set arithmetic in C, and one
pass over the checksums in the predictor. A request for a partial sum still lists that owner's voters.

A row is named by its own digest too. A reducer that knows other members finds no such row, and gets the list. The checksum alone would not do, because models of
release 0.1.0 have none.

## Measured

The method is that of [the trees](changed-models-through-trees.md#measured). With one row, the only change is the naming of the voters, so the first and fourth lines show its gain by itself.

| Replaced models | Nodes | Last node, ms: before | After | Busiest node's MB: before | After | Its calls: before; after | Its CPU, ms: before | After |
|---|---|---|---|---|---|---|---|---|
| 32 | 16 | 132-157 | 108-109 | 2.9 | 2.9 | 29; 29 | 99-149 | 45-69 |
| | 48 | 208-265 | 135-141 | 5.8 | 2.8 | 39; 26 | 85-145 | 51-66 |
| | 200 | 1,033 | 164 | 22.2 | 3.5 | 262; 30 | 195 | 49 |
| 1,024 | 16 | 165-253 | 157-180 | 3.0 | 3.0 | 30; 30 | 128-227 | 103-148 |
| | 48 | 269-327 | 184-192 | 6.0 | 2.9 | 73; 32 | 137-261 | 101-113 |
| | 200 | 814 | 215 | 20.4 | 3.6 | 331; 42 | 309 | 109 |

Rows double the serial hops, from 3 to 6. A wave's group takes three times the roofline. In the profile, the largest items are the decompression and verification of
stripes, of which a node decodes three sums' worth, and the hashing and division of the changed voters. No item is above a seventh.

The first profile had a fifth of its time in the voters' checksum, whose cache held 16 sets where a version has 32. A set now carries its checksum.

A dead node delays the first whole sum by 0.7 s, and no later one.

## Open: a slow link delays whole sums

With one link of 20 Mbit/s, a whole sum takes 0.9 to 1.1 s on all nodes, as before. That node sends its partial sum in 0.55 s and its stripe in 0.55 s. Each call ends before a substitute's does, so
no caller ever avoids it. Three attempts, each of which let a caller avoid a node after consecutive calls that took over twice the median plus a margin:

| Attempt | A wave's group on 16 nodes, ms | On 48 |
|---|---|---|
| None | 976 | 1,065 |
| Two calls, a margin of 0.15 s for each level | 748 | 936 |
| The same, avoided for at least 8 s | 490-760 | 790-1,070 |
| A margin of 0.15 s, and one more call for each level | 200-590 | 1,230-1,840 |

None was kept. Each caller decides and retries by itself, so in nearly every version some caller still uses the node, and all wait for that one. With rows, the likely cause of the loss is that
a caller blames a relay for its root, and then moves that relay's models too. A fix needs one decision for the cluster, such as a list of slow nodes from the leader, which the reducers would remove from their rows.
