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
