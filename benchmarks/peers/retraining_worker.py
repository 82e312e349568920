"""Train every shard file with one learner on a pool of processes, and print the wall time in seconds.

retraining.py runs this in the learner's own environment:
retraining_worker.py LEARNER DIRECTORY SHARD_COUNT CORE_COUNT MODEL_NAME.
The time covers reading, featurizing, one pass of training and writing each model. It excludes imports and compilation.
"""

import multiprocessing
import sys
import time
from pathlib import Path

import numpy as np


class VowpalWabbit:
    """Shard files are in its text format."""

    def __init__(self, model_name: str) -> None:
        from vowpalwabbit import Workspace

        self._workspace_class = Workspace
        self._learning_rate = "0.04" if model_name == "subword" else "0.1"

    def list_input_arguments(self, shard: Path) -> list[str]:
        return ["--data", f"{shard}.txt"]

    def run(self, *arguments: str) -> None:
        self._workspace_class(arg_list=["--quiet", *arguments]).finish()

    def prepare_shard(self, shard: Path) -> None:
        """Do the untimed work for `shard`."""

    def train_shard(self, shard: Path) -> None:
        # Plain SGD is both faster and more accurate here than its adaptive rules. See
        # journal/decisions/benchmark-harness.md.
        options = "--loss_function logistic --bit_precision 18 --ngram w2 --sgd --power_t 0"
        options += f" --learning_rate {self._learning_rate}"
        self.run(*self.list_input_arguments(shard), *options.split(), "--final_regressor", f"{shard}.model")

    def compute_logits(self, shard: Path, held_out: Path) -> np.ndarray:
        self.run("--testonly", "-i", f"{shard}.model", "--data", f"{held_out}.txt", "--predictions", f"{shard}.logits")
        return np.loadtxt(f"{shard}.logits")


class CachedVowpalWabbit(VowpalWabbit):
    """Reads its cache of hashed tokens. This is a lower bound, since an erasure makes the cache obsolete."""

    def prepare_shard(self, shard: Path) -> None:
        self.run("--data", f"{shard}.txt", "--cache_file", f"{shard}.cache", "--kill_cache", "--noop")

    def list_input_arguments(self, shard: Path) -> list[str]:
        return [*super().list_input_arguments(shard), "--cache_file", f"{shard}.cache"]


class ScikitLearn:
    def __init__(self, model_name: str) -> None:
        from sklearn.feature_extraction.text import HashingVectorizer
        from sklearn.linear_model import SGDClassifier

        if model_name != "logistic":
            sys.exit(
                "the learner scikit_learn has only the features of --model logistic; select others with --learners"
            )
        self._vectorizer = HashingVectorizer(
            n_features=2**18, ngram_range=(1, 2), tokenizer=str.split, token_pattern=None, alternate_sign=False
        )
        self._create_classifier = lambda: SGDClassifier(
            "log_loss", penalty=None, learning_rate="constant", eta0=2.0, shuffle=False
        )

    def read_features(self, shard: Path) -> tuple[object, np.ndarray]:
        rows = [line.partition(" |w ") for line in Path(f"{shard}.txt").read_text().splitlines()]
        return self._vectorizer.transform(row[2] for row in rows), np.array([row[0] == "1" for row in rows])

    def prepare_shard(self, shard: Path) -> None:
        """Do the untimed work for `shard`."""

    def train_shard(self, shard: Path) -> None:
        classifier = self._create_classifier().partial_fit(*self.read_features(shard), classes=[False, True])
        np.save(f"{shard}.model.npy", np.append(classifier.coef_, classifier.intercept_))

    def compute_logits(self, shard: Path, held_out: Path) -> np.ndarray:
        weights = np.load(f"{shard}.model.npy")
        return self.read_features(held_out)[0] @ weights[:-1] + weights[-1]


class Kernels:
    """Expunge's model alone, on packed text, without checkpoints, replication or commits."""

    def __init__(self, model_name: str) -> None:
        from expunge.cluster.defaults import load_initial_config
        from expunge.models.base import Texts
        from expunge.models.registry import load_model

        self._texts_class = Texts
        self._model = load_model(load_initial_config(None, model_name).get_specification())

    def read_texts(self, shard: Path) -> object:
        return self._texts_class(np.load(f"{shard}.data.npy"), np.load(f"{shard}.offsets.npy"))

    def prepare_shard(self, shard: Path) -> None:
        """Do the untimed work for `shard`."""

    def train_shard(self, shard: Path) -> None:
        state = self._model.create_state()
        self._model.train_slice(state, self.read_texts(shard), np.load(f"{shard}.labels.npy"))
        np.savez(f"{shard}.model.npz", **self._model.export_weights(state))

    def compute_logits(self, shard: Path, held_out: Path) -> np.ndarray:
        return self._model.compute_logits(dict(np.load(f"{shard}.model.npz")), self.read_texts(held_out))


LEARNERS = {
    "kernels": Kernels,
    "vowpal_wabbit": VowpalWabbit,
    "vowpal_wabbit_cached": CachedVowpalWabbit,
    "scikit_learn": ScikitLearn,
}


def call_learner(method_name: str, *arguments: Path) -> object:
    return getattr(learner, method_name)(*arguments)


if __name__ == "__main__":
    learner = LEARNERS[sys.argv[1]](sys.argv[5])
    directory = Path(sys.argv[2])
    shards = [directory / f"shard-{index}" for index in range(int(sys.argv[3]))]
    learner.train_shard(directory / "held-out")  # The workers inherit the code that this compiles and loads.
    with multiprocessing.get_context("fork").Pool(int(sys.argv[4])) as pool:
        pool.starmap(call_learner, [("prepare_shard", shard) for shard in shards], 1)
        started_at = time.monotonic()
        pool.starmap(call_learner, [("train_shard", shard) for shard in shards], 1)
        print(time.monotonic() - started_at)
        logits = pool.starmap(call_learner, [("compute_logits", shard, directory / "held-out") for shard in shards], 1)
    np.save(directory / "mean-logits.npy", np.mean(logits, axis=0))
