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
