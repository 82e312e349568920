# The Open Inference Protocol over gRPC

## Problem

Applications that call Triton or KServe mostly do so over gRPC, and `tritonclient.grpc` failed against a predictor. They need the version rules, the tokens and the TLS of HTTP.
HTTP must not get slower, and neither must a node's start.

## Decision

`grpc.aio` runs on the predictor's own event loop, on a port of its own, and hands each call to the batcher that HTTP uses. The batcher needs three methods of a connection, which one gRPC call
now also has. So there is one lease check, one wait for a version and one overload rule, and no line on the path of `POST /v1/predict` has changed. grpcio was already a dependency, for etcd.

| Option | Why not |
|---|---|
| A proxy process that turns gRPC into HTTP | It pays for both protocols, and adds a process to supervise. |
| One port for both protocols | gRPC's core owns its sockets, and cannot take over a connection after the handshake. |
| Generated `_pb2` modules | They register the protocol's names in protobuf's default pool, so a plug-in could no longer import `tritonclient.grpc`, nor could the tests. The messages are 50 lines in a private pool. |
| On by default | It opens a port, and imports gRPC's core into predictors that have no other use for it. |

- A call is authorized from its metadata. A refused one gets the handler of a stream, because gRPC reads the whole message of a unary call before it runs the handler.
- The certificate is fetched for each handshake, so a renewal applies as it does to HTTP.
- Workers serve no gRPC. A worker reserves one port, and is found through `GET /v1/predictors`, which no gRPC client reads.

## Its cost, and a faster server that was not kept

The roofline is the same protocol over HTTP/1.1, whose request has the same tensors. The figures are the server's CPU microseconds for each request, from `benchmarks/peers/grpc_serving.py`:
one core, 128 requests in progress, `logistic` in 16 shards, three runs in alternation. The machine's load average was over 100, which inflates all of them.

| Server | gRPC, 1 text | HTTP, 1 text | gRPC, 64 texts | HTTP, 64 texts |
|---|---|---|---|---|
| **Expunge on `grpc.aio`** | 589, 535, 500 | 40, 27, 22 | 665, 931, 862 | 71, 83, 80 |
| Triton's Python backend, with dynamic batching | 204, 125, 129 | 173, 116, 121 | 248, 234, 264 | 244, 241, 247 |
| MLServer | 1,031, 647, 706 | 1,057, 619, 680 | 719, 763, 997 | 646, 672, 1,036 |
| MLServer with batching | 1,182, 865, 761 | 1,375, 1,048, 1,014 | 970, 903, 1,353 | 1,015, 973, 1,051 |
| Expunge on its own HTTP/2 (commit 7a6b727d), in a later series | 33, 46, 56 | 36, 26, 43 | 109, 194, 110 | 107, 112, 133 |

A second series, on a machine whose host was busy, gave 777 to 875 for `grpc.aio`, 185 to 248 for Triton and 965 to 1,525 for MLServer, with one text.

`POST /v1/predict` has no changed line. In three alternating runs with the commit before gRPC, the medians of one core's requests a second were 37,900, 38,700 and 43,900 before, and 26,200, 40,000 and 37,800 after. Single measurements
ranged from 22,000 to 45,000 on both sides, so that shows no difference, and could not show a small one.

I had guessed 150 to 250 for `grpc.aio`. A profile shows why it is more. A fifth is in gRPC's own threads. On the event loop each call has tasks, an `asyncio.wait` and an inspection of its handler. And the
server accepts one call at a time, through the event loop, so 6,000 calls made 5,443 batches, and each paid the fixed cost of a lease check and a kernel call.

- **Holding a batch open for as long as each iteration of the loop adds a call** gained nothing: 604 to 808 against 532 to 751, in three alternating runs of three. A timer would add a millisecond to every call.
- **Our own HTTP/2 for unary calls** was ten times as fast, and three times as fast as Triton. It parsed frames on the HTTP server's step queue, and decoded headers with `hpack`, behind a cache of the blocks that leave
  the dynamic table unchanged. It worked with gRPC's C core, Go, Node and nginx's `grpc_pass`, and 35,484 calls had no failure while three predictors stopped in turn. h2load repeats one header block, which is its best case. A deadline that differs in each call
  cost 34 more, and Node's client, which did not saturate it, 168 in all. `hpack` logs every header at the level DEBUG, tokens included.

That server was reverted. It was 600 lines of flow control, resets and defenses against floods, all of them ours to maintain, for an optional port, and HTTP is there for speed. Start from that commit if gRPC
ever has to carry the main load.
