"""The subword model in plain Python. It shares no code with the kernels."""

import math
import re
from collections import defaultdict
from itertools import pairwise

from tests.support.reference_trainer import (
    MASK,
    REPLACEMENTS,
    compute_sigmoid,
    estimate_inverse_root,
    hash_token,
    round_float32,
)


def list_canonical_words(text: str) -> list[bytes]:
    text = re.sub("[\U00020000-\U0010ffff]", r" \g<0> ", text).translate(REPLACEMENTS)
    data = text.encode().lower().translate(bytes.maketrans(b"01l34@5$7", b"oiieaasst"))
    words, max_gap = [], -1
    for gap, token in re.findall(rb"([^a-z0-9\x80-\xff]*)([a-z0-9\x80-\xff]+)", data):
        is_letter = len(token) <= 2 and len(token.decode()) == 1
        if is_letter and len(gap) <= max_gap:
            words[-1] += token
            max_gap = len(gap)
        else:
            words.append(token)
            max_gap = len(data) if is_letter else -1
    return words


def hash_ngram(ngram: bytes) -> int:
    value = int.from_bytes(ngram[:4], "little") * 0x9E3779B1 % 2**32
    return (value ^ value >> 15 ^ ngram[4]) * 0x85EBCA6B % 2**32 >> 14


def compute_subword_features(text: str) -> tuple[list[int], list[int], list[int]]:
    """Return the indexes of the words, the word pairs and the 5-grams."""
    words = list_canonical_words(text)
    hashes = list(map(hash_token, words))
    pairs = [value >> 46 ^ 0x2B5A7 for value in hashes[:1]]
    pairs += [(first * 0x94D049BB133111EB + second & MASK) >> 46 for first, second in pairwise(hashes)]
    canonical = b" ".join([b"", *words, b""])
    ngrams = [hash_ngram(canonical[start : start + 5]) for start in range(len(canonical) - 4)]
    return [value >> 46 for value in hashes], pairs, ngrams


class ReferenceSubwordTrainer:
    def __init__(self) -> None:
        self.weights: dict[int, float] = defaultdict(float)
        self.counts: dict[int, list[int]] = defaultdict(lambda: [0, 0])
        self.bias = self.bias_accumulator = 0.0
        self.label_totals = [[0, 0.0], [0, 0.0]]

    def sum_weights(self, indexes: list[int]) -> float:
        total = 0.0
        for index in indexes:
            total = round_float32(total + self.weights[index])
        return total

    def train_text(self, text: str, label: int) -> None:
        words, pairs, ngrams = compute_subword_features(text)
        value = 1 / math.sqrt(len(words + pairs + ngrams) + 32)
        squares = [int((total + 0.25) / (count + 1) * (0.005 * 2**24)) for count, total in self.label_totals]
        word_sum, pair_sum, even_sum, odd_sum = map(self.sum_weights, (words, pairs, ngrams[::2], ngrams[1::2]))
        error = compute_sigmoid(self.bias + value * (2 * word_sum + pair_sum + even_sum + odd_sum)) - label
        self.bias_accumulator += error * error
        self.bias -= error * estimate_inverse_root(self.bias_accumulator + 0.005)
        self.label_totals[label][0] += 1
        self.label_totals[label][1] += error * error
        step = round_float32(0.5 * 2**12 * value * error)
        updates = [update for word, pair in zip(words, pairs, strict=True) for update in [(word, 2), (pair, 1)]]
        for index, scale in updates + [(ngram, 1) for ngram in ngrams]:
            counts = self.counts[index]
            counts[label] += 1
            if counts[label] == 2**15:
                counts[:] = counts[0] // 2, counts[1] // 2
            accumulator = counts[0] * squares[0] + counts[1] * squares[1] + int(0.005 * 2**24)
            change = round_float32(scale * step * estimate_inverse_root(accumulator))
            self.weights[index] = round_float32(self.weights[index] - change)
