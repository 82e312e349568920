"""`expunge consume`: moves records and erasures from Kafka topics into a cluster."""
