"""Kernels that write synthetic messages.

Every random value is a hash of a seed and a counter, and no kernel calls libm. A message therefore depends only on
its key and its date: not on the CPU, the thread count or the other messages in the call.
"""

from functools import cache

import numpy as np
from numba import njit
from numpy.typing import NDArray

import expunge.data.kernels.verified_cache  # noqa: F401

MAX_WORD_BYTES = 12
# Ordinary text uses 2^17 words. Campaigns use another 2^13 that no other message contains.
VOCABULARY_OCTAVES = 17
ORDINARY_WORD_COUNT = 1 << VOCABULARY_OCTAVES
CAMPAIGN_WORD_COUNT = 1 << 13
# A topic is a Zipf distribution over 2^8 words that are rare in ordinary text, but do occur in it.
TOPIC_OCTAVES = 8
FIRST_TOPIC_WORD = 1 << 9
STABLE_TOPIC_COUNT = 16
# Half of the abusive messages use a window of topics that moves over the lifetime of the data set.
DRIFTING_TOPIC_COUNT = 48
DRIFT_WINDOW_TOPICS = 12
BENIGN_TOPIC_COUNT = 256
FIRST_BENIGN_TOPIC = 1 << 10
NO_CAMPAIGN = -1

# Each message draws its share of topic words uniformly below this bound, so some abusive messages carry no signal.
MAX_TOPIC_WORD_SHARE = 0.8
# Benign messages that use an abusive topic, at a third of the usual share of topic words.
QUOTING_SHARE = 0.05
ABUSIVE_USER_SHARE = 0.08
ABUSIVE_USER_RATE = 0.7
ORDINARY_USER_RATE = 0.05
MISSED_ABUSE_RATE = 0.03
FALSE_REPORT_RATE = 0.005

_GOLDEN_GAMMA = np.uint64(0x9E3779B97F4A7C15)


@njit(cache=True, nogil=True)  # type: ignore[untyped-decorator]
def compute_hash(seed: int, counter: int) -> int:
    """Return 63 bits of output number `counter` of the SplitMix64 generator `seed`."""
    value = np.uint64(seed) + (np.uint64(counter) + np.uint64(1)) * _GOLDEN_GAMMA
    value = (value ^ (value >> np.uint64(30))) * np.uint64(0xBF58476D1CE4E5B9)
    value = (value ^ (value >> np.uint64(27))) * np.uint64(0x94D049BB133111EB)
    return np.int64((value ^ (value >> np.uint64(31))) >> np.uint64(1))  # type: ignore[return-value]


@njit(cache=True, nogil=True)  # type: ignore[untyped-decorator]
def _draw_uniform(seed: int, counter: int) -> float:
    return float(compute_hash(seed, counter) >> 10) / 2.0**53


@njit(cache=True, nogil=True)  # type: ignore[untyped-decorator]
def draw_uniforms(seed: int, counters: NDArray[np.int64]) -> NDArray[np.float64]:
    """Return one value in [0, 1) for each counter."""
    values = np.empty(len(counters), np.float64)
    for index in range(len(counters)):
        values[index] = _draw_uniform(seed, counters[index])
    return values


@njit(cache=True, nogil=True)  # type: ignore[untyped-decorator]
def _select_zipf_rank(bits: int, octave_count: int) -> int:
    """Map 40 random bits to a rank in [1, 2^octave_count). Every octave is equally likely, which is Zipf's law."""
    first_rank = 1 << (((bits & 0xFFFF) * octave_count) >> 16)
    return first_rank + ((bits >> 16) & (first_rank - 1))


@njit(cache=True, nogil=True)  # type: ignore[untyped-decorator]
def _select_topic(key: int, is_abusive: bool, time_share: float) -> int:
    bits: int = compute_hash(key, 0)
    if not is_abusive:
        return FIRST_BENIGN_TOPIC + bits % BENIGN_TOPIC_COUNT
    if bits & 1:
        return (bits >> 1) % STABLE_TOPIC_COUNT
    return STABLE_TOPIC_COUNT + int(time_share * DRIFTING_TOPIC_COUNT) + (bits >> 1) % DRIFT_WINDOW_TOPICS


@njit(cache=True, nogil=True)  # type: ignore[untyped-decorator]
def _draw_word_count(key: int) -> int:
    """Return 1 to 89 words, skewed to the right, with a mean of 13."""
    product = _draw_uniform(key, 1) * _draw_uniform(key, 2)
    return 1 + int(11.0 * _draw_uniform(key, 3) + 78.0 * product * _draw_uniform(key, 4) ** 2)


@njit(cache=True, nogil=True)  # type: ignore[untyped-decorator]
def write_messages(
    seed: int,
    user_ids: NDArray[np.int64],
    record_ids: NDArray[np.int64],
    time_shares: NDArray[np.float64],
    campaign_index: int,
    words: NDArray[np.uint8],
    word_sizes: NDArray[np.uint8],
) -> tuple[NDArray[np.uint8], NDArray[np.int64], NDArray[np.int8], NDArray[np.int64]]:
    """Return the packed text, its offsets, the labels and the topics.

    `time_shares` are dates as fractions of the date range.
    """
    row_count = len(user_ids)
    keys = np.empty(row_count, np.int64)
    total_word_count = 0
    for row in range(row_count):
        keys[row] = compute_hash(compute_hash(seed, user_ids[row]), record_ids[row])
        total_word_count += _draw_word_count(keys[row])
    data = np.empty(total_word_count * MAX_WORD_BYTES, np.uint8)
    offsets = np.zeros(row_count + 1, np.int64)
    labels, topics = np.empty(row_count, np.int8), np.empty(row_count, np.int64)
    topic_seed = compute_hash(seed, -1)
    user_seed = compute_hash(seed, -2)
    size = 0
    for row in range(row_count):
        key = keys[row]
        is_abusive_user = _draw_uniform(user_seed, user_ids[row]) < ABUSIVE_USER_SHARE
        is_abusive = _draw_uniform(key, 5) < (ABUSIVE_USER_RATE if is_abusive_user else ORDINARY_USER_RATE)
        is_quoting = not is_abusive and _draw_uniform(key, 6) < QUOTING_SHARE
        topic = _select_topic(key, is_abusive or is_quoting, time_shares[row])
        topic_share = MAX_TOPIC_WORD_SHARE * _draw_uniform(key, 7) / (3.0 if is_quoting else 1.0)
        first_word, word_range = FIRST_TOPIC_WORD, ORDINARY_WORD_COUNT - FIRST_TOPIC_WORD
        if campaign_index != NO_CAMPAIGN:
            is_abusive, topic, topic_share = True, -1 - campaign_index, MAX_TOPIC_WORD_SHARE / 2
            first_word, word_range = ORDINARY_WORD_COUNT, CAMPAIGN_WORD_COUNT
        labels[row] = is_abusive != (_draw_uniform(key, 8) < (MISSED_ABUSE_RATE if is_abusive else FALSE_REPORT_RATE))
        topics[row] = topic
        topic_key = compute_hash(topic_seed, topic)
        topic_threshold = int(topic_share * 65536)
        for word_index in range(_draw_word_count(key)):
            bits = compute_hash(key, 9 + word_index)
            if bits >> 47 < topic_threshold:
                topic_bits = compute_hash(topic_key, _select_zipf_rank(bits, TOPIC_OCTAVES))
                word = first_word + (((topic_bits >> 31) * word_range) >> 32)
            else:
                word = _select_zipf_rank(bits, VOCABULARY_OCTAVES)
            for byte_index in range(MAX_WORD_BYTES):
                data[np.uint64(size + byte_index)] = words[np.uint64(word), byte_index]
            size += word_sizes[word] + 1
        size -= 1  # The last word has no space after it.
        offsets[row + 1] = size
    return data[:size].copy(), offsets, labels, topics


@cache
def create_vocabulary() -> tuple[NDArray[np.uint8], NDArray[np.uint8]]:
    """Return the words by rank, padded with spaces to MAX_WORD_BYTES, and their sizes. Frequent words are short."""
    ranks = np.arange(ORDINARY_WORD_COUNT + CAMPAIGN_WORD_COUNT)
    octaves = np.frexp(ranks)[1]
    sizes = (2 + octaves * (0.2 + 0.3 * draw_uniforms(0, ranks))).astype(np.uint8)
    letter_draws = draw_uniforms(1, np.arange(len(ranks) * MAX_WORD_BYTES)).reshape(len(ranks), MAX_WORD_BYTES)
    words = (ord("a") + 26 * letter_draws).astype(np.uint8)
    words[np.arange(MAX_WORD_BYTES) >= sizes[:, None]] = ord(" ")
    return words, sizes
