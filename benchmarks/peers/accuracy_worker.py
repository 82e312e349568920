"""Train one unsharded peer, choose its options on the validation records, and write its held-out scores.

real_accuracy.py runs this in the peers' environment: accuracy_worker.py PEER SEED SPLIT_JSON SCORES_NPY.
"""

import json
import re
import sys
import tempfile
from collections.abc import Iterator
from pathlib import Path

import fasttext
import numpy as np
from sklearn.feature_extraction.text import TfidfVectorizer
from sklearn.linear_model import LogisticRegression
from sklearn.metrics import average_precision_score
from sklearn.pipeline import make_union


def score_with_tfidf(texts: list[str], labels: list[int], queries: list[str], seed: int) -> Iterator[np.ndarray]:
    """Yield the scores of `queries` for each regularization, on words, word pairs and character 2- to 5-grams."""
    vectorizer = make_union(
        TfidfVectorizer(ngram_range=(1, 2), min_df=2, sublinear_tf=True),
        TfidfVectorizer(analyzer="char_wb", ngram_range=(2, 5), min_df=2, sublinear_tf=True),
    )
    features, query_features = vectorizer.fit_transform(texts), vectorizer.transform(queries)
    for inverse_strength in (0.5, 1, 2, 4, 16, 64):
        classifier = LogisticRegression(C=inverse_strength, solver="liblinear", dual=True, random_state=seed)
        yield classifier.fit(features, labels).predict_proba(query_features)[:, 1]


def score_with_fasttext(texts: list[str], labels: list[int], queries: list[str], seed: int) -> Iterator[np.ndarray]:
    """Yield the scores of `queries` for each epoch count, on words, word pairs and character 3- to 5-grams."""

    def tokenize_text(text: str) -> str:
        return " ".join(re.findall(r"\w+|[^\w\s]", text.lower()))

    with tempfile.NamedTemporaryFile("w") as file:
        file.writelines(f"__label__{label} {tokenize_text(text)}\n" for text, label in zip(texts, labels, strict=True))
        file.flush()
        for epoch_count, learning_rate in ((3, 0.5), (6, 0.5), (15, 1.0)):
            options = {"dim": 10, "wordNgrams": 2, "minn": 3, "maxn": 5, "thread": 1, "verbose": 0, "seed": seed}
            model = fasttext.train_supervised(file.name, epoch=epoch_count, lr=learning_rate, **options)
            results = zip(*model.predict(list(map(tokenize_text, queries)), k=2), strict=True)
            yield np.array([probabilities[names.index("__label__1")] for names, probabilities in results])


PEERS = {"tfidf": score_with_tfidf, "fasttext": score_with_fasttext}

if __name__ == "__main__":
    training, validation, held_out = json.loads(Path(sys.argv[3]).read_text())
    validation_count = len(validation["text"])
    candidates = PEERS[sys.argv[1]](
        training["text"], training["label"], validation["text"] + held_out["text"], int(sys.argv[2])
    )
    best = max(candidates, key=lambda scores: average_precision_score(validation["label"], scores[:validation_count]))
    np.save(sys.argv[4], best[validation_count:])
