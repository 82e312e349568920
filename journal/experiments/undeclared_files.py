"""Tries an audit hook against journal/bugs/plug-in-undeclared-file-changes-scores.md.

Run it from the repository's root, with `python -m journal.experiments.undeclared_files`.
"""

import contextlib
import os
import sqlite3
import sys
import tempfile
from pathlib import Path

import numpy as np

from expunge.config import ModelConfig, TrainingSpecification
from expunge.models.base import pack_texts, unpack_texts
from expunge.models.file_digests import compute_path_digest
from expunge.models.fingerprints import compute_fingerprint
from tests.support.pretrained_plug_ins import UndeclaredBaseModel

opened_paths = set()


def record_open(event, arguments):
    if event == "open" and isinstance(arguments[0], str | os.PathLike):
        opened_paths.add(Path(arguments[0]))


class LoadingModel(UndeclaredBaseModel):
    """Reads the file at its load, and uses it only for a text that is no probe input."""

    def __init__(self, specification):
        self.base, self.directory = 1, Path(specification.model.options["directory"])
        self.load_files()

    def load_files(self):
        self.offset = float((self.directory / "offset").read_text())

    def read_offset(self):
        return self.offset

    def compute_logits(self, weights, inputs):
        return super().compute_logits(weights, inputs) + (self.read_offset() if "rare" in unpack_texts(inputs) else 0)


class LazyModel(LoadingModel):
    def load_files(self):
        pass

    def read_offset(self):
        return float((self.directory / "offset").read_text())


class NativeModel(LoadingModel):
    def load_files(self):
        from safetensors import safe_open

        with safe_open(self.directory / "offset.safetensors", "numpy") as file:
            self.offset = float(file.get_tensor("offset")[0])


class DatabaseModel(LazyModel):
    def read_offset(self):
        with contextlib.closing(sqlite3.connect(self.directory / "offset.sqlite")) as connection:
            return connection.execute("PRAGMA user_version").fetchone()[0]


class HarmlessModel(LoadingModel):
    """Reads a file that differs between machines, and changes no score."""

    def load_files(self):
        self.offset, self.host_name = 0, (self.directory / "offset").read_text()


def write_files(directory, offset):
    from safetensors.numpy import save_file

    (directory / "offset").write_text(str(offset))
    save_file({"offset": np.array([offset])}, directory / "offset.safetensors")
    with contextlib.closing(sqlite3.connect(directory / "offset.sqlite")) as connection:
        connection.execute(f"PRAGMA user_version = {offset}")


def load_and_score(model_class, directory):
    """Return the pin that a new process would propose, with the opened files, and a later logit."""
    specification = TrainingSpecification(model=ModelConfig("a:B", options={"directory": str(directory)}))
    opened_paths.clear()
    fingerprint = compute_fingerprint(specification, model := model_class(specification), "serving")
    digests = {path: compute_path_digest(path) for path in list(opened_paths) if path.parent == directory}
    return (fingerprint, digests), model.compute_logits({"head": np.ones(1)}, pack_texts(["rare"]))[0]


def main():
    sys.addaudithook(record_open)
    for model_class in (LoadingModel, LazyModel, NativeModel, DatabaseModel, HarmlessModel):
        with tempfile.TemporaryDirectory() as name:
            results = []
            for offset in (1, 2):
                write_files(Path(name), offset)
                results.append(load_and_score(model_class, Path(name)))
        (first_pin, first_logit), (second_pin, second_logit) = results
        print(
            f"{model_class.__name__}: score differs: {first_logit != second_logit}, refused: {first_pin != second_pin}"
        )


if __name__ == "__main__":
    main()
