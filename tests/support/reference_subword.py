"""Both versions of the subword model in plain Python. It shares no code with the kernels."""

import math
import re
from collections import defaultdict
from itertools import pairwise

from tests.support.reference_trainer import (
    MASK,
    compute_sigmoid,
    estimate_inverse_root,
    hash_token,
    replace_characters,
    round_float32,
)


def list_canonical_words(text: str, version: int) -> list[bytes]:
    data = replace_characters(text, version).translate(bytes.maketrans(b"l@", b"ia"))
    words, max_gap = [], -1
    for gap, token in re.findall(rb"([^a-z0-9$\x80-\xff]*)([a-z0-9$\x80-\xff]+)", data):
        is_letter = len(token) <= 2 and len(token.decode()) == 1
        if is_letter and len(gap) <= max_gap:
            words[-1] += token
            max_gap = len(gap)
        else:
            words.append(token)
            max_gap = len(data) if is_letter else -1
    table = bytes.maketrans(b"01345$7", b"oieasst")
    is_kept = re.compile(rb"[0-9$]+" if version == 2 else b"").fullmatch
    return [word.replace(b"$", b"\xc0") if is_kept(word) else word.translate(table) for word in words]


def hash_ngram(ngram: bytes) -> int:
    value = int.from_bytes(ngram[:4], "little") * 0x9E3779B1 % 2**32
    return (value ^ value >> 15 ^ ngram[4]) * 0x85EBCA6B % 2**32 >> 14


def compute_subword_features(text: str, version: int = 1) -> tuple[list[int], list[int], list[int]]:
    """Return the indexes of the words, the word pairs and the 5-grams."""
    words = list_canonical_words(text, version)
    hashes = list(map(hash_token, words))
    pairs = [value >> 46 ^ 0x2B5A7 for value in hashes[:1]]
    pairs += [(first * 0x94D049BB133111EB + second & MASK) >> 46 for first, second in pairwise(hashes)]
    canonical = b" ".join([b"", *words, b""])
    ngrams = [hash_ngram(canonical[start : start + 5]) for start in range(len(canonical) - 4)]
    return [value >> 46 for value in hashes], pairs, ngrams


class ReferenceSubwordTrainerV1:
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


def list_features(text: str) -> list[tuple[int, int]]:
    """Return the index and the value of each feature of version 2: 2 for a word, and 1 for a 5-gram."""
    words, _, ngrams = compute_subword_features(text, 2)
    return [(word, 2) for word in words] + [(ngram, 1) for ngram in ngrams]


def list_distinct_features(text: str) -> dict[int, int]:
    return dict(reversed(list_features(text)))


class ReferenceSubwordTrainer:
    def __init__(self, learning_rate: float, negative_count: int) -> None:
        self.learning_rate = learning_rate
        self.negative_count = negative_count
        self.omitted_count = 0
        self.weights: dict[int, int] = defaultdict(int)
        self.counts: dict[int, int] = defaultdict(int)
        self.bias = self.bias_accumulator = 0.0

    def compute_score(self, features: list[tuple[int, int]]) -> float:
        total = sum(self.weights[index] * scale for index, scale in features)
        return compute_sigmoid(self.bias + total * (self.learning_rate / 512) * (1 / math.sqrt(len(features) + 12)))

    def train_text(self, text: str, label: int) -> None:
        features, distinct_features = list_features(text), list(list_distinct_features(text).items())
        seed = features[0][0] + features[-1][0] + (features[len(features) // 2][0] << 13) if features else 0
        self.negative_count += 1 - label
        probability = 1.0
        if features and not label:
            probability = min(max(4 * self.compute_score(features), 4096 / self.negative_count, 1 / 16), 1)
        if seed * 0x9E3779B1 % 2**32 >= probability * 2**32:
            self.omitted_count += 1
            return
        error = label - self.compute_score(distinct_features)
        self.bias_accumulator += 1 / probability * error * error
        error = max(1 / probability * error, -1)
        self.bias += error * estimate_inverse_root(self.bias_accumulator + 0.005)
        step = round_float32(error * (1 / math.sqrt(len(distinct_features) + 12) * (512 * 280 * 256)))
        for index, scale in distinct_features:
            self.counts[index] = min(self.counts[index] + (1 if label else int(1 / probability * 32 + 0.5)), 2**16 - 2)
            change = scale * int(round_float32(step * estimate_inverse_root(self.counts[index] + 384)))
            self.weights[index] = min(max(self.weights[index] + (change + (index + seed) % 256) // 256, -32767), 32767)
