# The Kafka consumer

## Problem

At 300,000 erasures a day, each team would write the same consumer, and its mistakes lose erasures silently: a commit before the reply, a skipped 400, a lag that no alert sees. The target is 15,000 records and
1,000 erasures a second through one process.

Neither Debian nor conda-forge has a Kafka or Redpanda broker, so **everything here ran against librdkafka's mock cluster.** It has the wire protocol and consumer groups. It has no disk, replication, TLS, SASL or access control.

## Roofline

librdkafka delivers a message to Python in 1.3 microseconds. The consumer only checks that a value is one JSON value, and splices it into a request, so about 10 microseconds a message, or a sixth of a core at the target, is the bound to expect.
One request in progress is enough, because a batch grows with the reply's time, up to 10,000 messages, while librdkafka fetches ahead.

## Decisions

- **Offsets are stored after the reply, and librdkafka commits the stored ones.** It then also commits at a rebalance and at the end, and repeats a commit that failed. A member that has lost a partition can only commit offsets that are durable.
- **An erasure counts as durable once the ledger archive has it** ([bug](../bugs/kafka-erasure-committed-before-archive.md)). Later messages are read meanwhile ([bug](../bugs/kafka-later-erasures-never-arrive.md)).
- **The gateway validates.** A copy of the rules in the consumer would lag behind the ensembles and the id pattern. A request that is refused as a whole is halved until one message remains.
- **Nothing is added to a record.** The message's time would be a useful default for `created_at`, but it differs between a message and its copy in a mirror or a second attempt, and the two would then be two records.
- **Messages of one second and one reference form one erasure.** One erasure for each message keeps each time exactly, but a wave of 500,000 would be 500,000 erasures for the leader, which takes minutes. One for each batch would move a
  `requested_at` by hours in a backlog.
- **A null `record_id` is invalid**, although null means absent elsewhere, since it would turn the erasure of a record into that of a user.
- **The lag is read from the committed offsets**, by a second client that fetches the first uncommitted message of each partition. The age of the batch in progress misses a partition without an owner. A history of end offsets is lost
  in each restart, and takes a transaction's marker for a message. While the brokers do not answer, the value grows from the last measurement, so one alert covers that too.
- **Any error of a read but the poll timeout and a wrong checksum ends the process**, because librdkafka may go on with the next batch.

## Faults

`faults/consumer_kills.py` ran two consumers for three minutes, twice. Every count of a violation was 0.

| Seed | Consumers killed; stopped; frozen | Gateways and controllers killed | Valid records; erased ids; invalid messages | Dead letters that were repeated |
|---|---|---|---|---|
| 1 | 24; 3; 4 | 13 | 149,600; 12,409; 3,736 | 1,212 |
| 2 | 17; 4; 7 | 12 | 162,858; 13,445; 4,075 | 1,759 |

With librdkafka's default, which stores an offset when the message is read, 90 s of the same faults lost 28 users' erasures and 67 dead letters, and the run reported them.

## Rate

`benchmarks/consumer_rate.py --model subword`, for 60 s on 12 CPUs of a virtual machine whose host was busy. Two other benchmarks ran on its other CPUs. Each finished run had exactly the expected records and erased ids.

| Run | Time that the machine's CPUs waited for the host | Delay of a record: p50; p99 | Of an erasure | Consumer's cores | Erasures in the cluster |
|---|---|---|---|---|---|
| 1 | 1,195 s | 7.1 s; 10.4 s | 0.64 s; 1.14 s | 0.31 | 228 |
| 2 | 534 s | 0.64 s; 1.02 s | 0.49 s; 0.78 s | 0.28 | 258 |
| 3 | 407 s | 0.61 s; 1.08 s | 0.47 s; 0.76 s | 0.27 | 208 |

So the target is met at 17 microseconds a message. In the first run the records fell up to 10 s behind, and the erasures did not wait for them.

**It is missed if each erasure message has its own reference.** Each is then a request. Two runs carried 693 and 696 erasures and 11,700 records a second, at 0.65 cores in the consumer and 1.1 in the gateways, and the one beside run 1 did not finish within 170 s.
I have no profile of it. The SDK's 128 concurrent calls bound the rate at a reply time of 0.18 s, which is also near the delay after which it duplicates a call. The records probably suffer from the thread that polls them, which
needs the GIL back for each message. The next steps are a route that takes many erasures in one request, and a process for each kind.
