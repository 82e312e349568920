"""The messages in which a node's agent carries the polls of its trainers and predictors (`services/agent/`).

A batch holds every poll that waits on the node, so neither side has a session that a restart or a takeover could break.
The leader treats each poll as if it had arrived alone, and answers the batch as soon as one of them has a reply.
"""

from typing import Any, NamedTuple

import msgspec

from expunge.control.leader.job_batches import BatchCursor, BatchDelta
from expunge.formats import Message
from expunge.protocol import PollJobs, PollVersion, Request


class BatchResult(NamedTuple):
    """For each poll its reply, or None if the agent must send it again. Equal replies are mostly one object."""

    replies: list[Any]
    # That of a PollTrainers.
    batch_cursor: BatchCursor | None = None


class BatchReplies(Message, frozen=True):
    """The encoding of a BatchResult. Without `batch_delta`, the agent passes each reply on without decoding it."""

    replies: list[msgspec.Raw]
    # For each poll, an index into `replies`.
    reply_indexes: list[int | None]
    # The agent limits itself to its share of the leader's message rate.
    node_count: int
    batch_delta: BatchDelta | None = None


class PollBatch(Request[BatchReplies], frozen=True):
    """The leader answers the agent's earlier batch of this type at once, without a reply for any poll."""

    agent_id: str
    # After this time, every poll is answered as an expired one.
    hold_seconds: float


class PollTrainers(PollBatch, frozen=True):
    polls: list[PollJobs]
    # With None, as before 0.9.0, each job lists its batches in full.
    batch_cursor: BatchCursor | None = None


class PollPredictors(PollBatch, frozen=True):
    polls: list[PollVersion]
