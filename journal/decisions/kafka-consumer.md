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
- **An erasure counts as durable at `queued`.** In a wave an acknowledgment can take minutes, during which the erasures behind it would not even be received. The price is a rewind after the loss of every disk, which records need anyway.
- **The gateway validates.** A copy of the rules in the consumer would lag behind the ensembles and the id pattern. A request that is refused as a whole is halved until one message remains.
- **Nothing is added to a record.** The message's time would be a useful default for `created_at`, but it differs between a message and its copy in a mirror or a second attempt, and the two would then be two records.
- **Messages of one second and one reference form one erasure.** One erasure for each message keeps each time exactly, but a wave of 500,000 would be 500,000 erasures for the leader, which takes minutes. One for each batch would move a
  `requested_at` by hours in a backlog.
- **A null `record_id` is invalid**, although null means absent elsewhere, since it would turn the erasure of a record into that of a user.
- **The lag is read from the committed offsets**, by a second client that fetches the first uncommitted message of each partition. The age of the batch in progress misses a partition without an owner. A history of end offsets is lost
  in each restart, and takes a transaction's marker for a message. While the brokers do not answer, the value grows from the last measurement, so one alert covers that too.
- **Any error of a read but the poll timeout ends the process.** After a corrupt batch, librdkafka may go on with the next one.
