"""The logistic model in plain Python, one character and one float at a time. It shares no code with the kernels."""

import gzip
import math
import re
import struct
from collections import defaultdict
from importlib.resources import files

MASK = 2**64 - 1


def round_float32(value: float) -> float:
    return struct.unpack("f", struct.pack("f", value))[0]


def read_replacements(table_number: int) -> dict[int, str]:
    data = gzip.decompress(files("expunge.models").joinpath(f"character_table_{table_number}.gz").read_bytes())
    entries = zip([*range(0x20000), *range(0xE0000, 0xE0200)], data.split(b"\n"), strict=True)
    return {code: entry.decode("utf-8", "surrogatepass") for code, entry in entries if code >= 0x80}


REPLACEMENTS = {number: read_replacements(number) for number in (1, 2)}


def replace_characters(text: str, table_number: int) -> bytes:
    text = re.sub("[\U00020000-\U000dffff\U000e0200-\U0010ffff]", r" \g<0> ", text)
    return text.translate(REPLACEMENTS[table_number]).encode().lower()


def hash_token(token: bytes) -> int:
    state = 0
    for start in range(0, len(token), 16):
        low, high = struct.unpack("<QQ", token[start : start + 16].ljust(16, b"\0"))
        state = (state ^ low) * 0x9E3779B97F4A7C15 & MASK
        state = (state ^ state >> 32 ^ high) * 0xBF58476D1CE4E5B9 & MASK
    return state


def compute_features(text: str) -> list[tuple[int, int]]:
    """Return the unigram and the bigram index of each token."""
    hashes = [hash_token(token) for token in re.findall(rb"[a-z0-9\x80-\xff]+", replace_characters(text, 1))]
    features = []
    for index, value in enumerate(hashes):
        bigram = (hashes[index - 1] * 0x94D049BB133111EB + value & MASK) >> 46 if index else value >> 46 ^ 0x2B5A7
        features.append((value >> 46, bigram))
    return features


def compute_sigmoid(logit: float) -> float:
    exponent = -min(max(logit, -36.0), 36.0)
    power = round(exponent * 1.4426950408889634)
    remainder = exponent - power * 0.6931471805599453
    even = 120 + 12 * (remainder * remainder)
    odd = remainder * (60 + remainder * remainder)
    return (even - odd) / (even - odd + math.ldexp(even + odd, power))


def estimate_inverse_root(value: float) -> float:
    (bits,) = struct.unpack("i", struct.pack("f", value))
    return struct.unpack("f", struct.pack("i", 0x5F37642F - bits // 2))[0]


class ReferenceTrainer:
    def __init__(self, learning_rate: float) -> None:
        self.learning_rate = learning_rate
        self.weights: dict[int, float] = defaultdict(float)
        self.accumulators: dict[int, float] = defaultdict(float)
        self.bias = self.bias_accumulator = 0.0

    def train_text(self, text: str, label: int) -> None:
        features = compute_features(text)
        value = 1 / math.sqrt(2 * len(features) or 1)
        unigram_sum = bigram_sum = 0.0
        for unigram, bigram in features:
            unigram_sum = round_float32(unigram_sum + self.weights[unigram])
            bigram_sum = round_float32(bigram_sum + self.weights[bigram])
        error = self.update_bias(self.bias + value * round_float32(unigram_sum + bigram_sum / 2), label)
        for unigram, bigram in features:
            self.update_weight(unigram, round_float32(error * value))
            self.update_weight(bigram, round_float32(error * value / 2))

    def train_vector(self, vector: list[float], label: int) -> None:
        logit = self.bias
        for index, value in enumerate(vector):
            logit += self.weights[index] * value
        error = self.update_bias(logit, label)
        for index, value in enumerate(vector):
            self.update_weight(index, round_float32(error * value))

    def update_bias(self, logit: float, label: int) -> float:
        error = compute_sigmoid(logit) - label
        self.bias_accumulator += error * error
        self.bias -= 0.25 * error * estimate_inverse_root(self.bias_accumulator + 0.01)
        return error

    def update_weight(self, index: int, gradient: float) -> None:
        self.accumulators[index] = round_float32(self.accumulators[index] + round_float32(gradient * gradient))
        inverse_root = estimate_inverse_root(self.accumulators[index] + round_float32(0.01))
        step = round_float32(round_float32(self.learning_rate * gradient) * inverse_root)
        self.weights[index] = round_float32(self.weights[index] - step)
