"""Repeats a request for several messages until each has a result."""

import asyncio
import logging
from collections.abc import Awaitable, Callable

from expunge.api import ItemResult
from expunge.client.failover import CertificateError
from expunge.errors import DamagedIdError, ExpungeError, ForbiddenError, InvalidInputError, UnauthorizedError

logger = logging.getLogger(__name__)

# By the index of the message in its batch.
Results = dict[int, ItemResult]
Send = Callable[[list[int]], Awaitable[list[ItemResult]]]

RETRY_DELAY_SECONDS = 1.0


def is_configuration_error(error: ExpungeError) -> bool:
    """Return whether the token or the certificate is refused, which no retry resolves."""
    return isinstance(error, UnauthorizedError | ForbiddenError) or isinstance(error.__cause__, CertificateError)


async def send_until_answered(send: Send, indexes: list[int], max_delay_seconds: float = 0) -> Results:
    """A request that is refused as a whole is halved until the cause is alone.

    The delay between attempts doubles up to `max_delay_seconds`.
    """
    delay_seconds = RETRY_DELAY_SECONDS
    while indexes:
        try:
            return dict(zip(indexes, await send(indexes), strict=True))
        except ExpungeError as error:
            if is_configuration_error(error):
                raise
            if isinstance(error, InvalidInputError | DamagedIdError):
                if len(indexes) == 1:
                    return {indexes[0]: ItemResult("invalid", str(error))}
                middle_index = len(indexes) // 2
                results = await send_until_answered(send, indexes[:middle_index], max_delay_seconds)
                return results | await send_until_answered(send, indexes[middle_index:], max_delay_seconds)
            logger.warning("retrying %d messages: %s", len(indexes), error)
            await asyncio.sleep(delay_seconds)
            delay_seconds = max(min(2 * delay_seconds, max_delay_seconds), RETRY_DELAY_SECONDS)
    return {}
