"""Tries Landlock against journal/bugs/plug-in-undeclared-file-changes-scores.md. It needs Linux 5.13.

Run it from the repository's root, with `python -m journal.experiments.undeclared_files_sandbox`.
"""

import ctypes
import multiprocessing
import os
import sqlite3
import struct
import sys
import tempfile
from pathlib import Path

from journal.experiments import undeclared_files as plug_ins

CREATE_RULESET, ADD_RULE, RESTRICT_SELF, PR_SET_NO_NEW_PRIVS, READ_FILE = 444, 445, 446, 38, 4
# What the interpreter and its libraries read.
SYSTEM_DIRECTORIES = [sys.prefix, sys.base_prefix, os.getcwd(), "/usr", "/etc", "/proc", "/sys", "/dev"]


def restrict_reads(directories):
    libc = ctypes.CDLL(None, use_errno=True)
    ruleset = libc.syscall(CREATE_RULESET, struct.pack("Q", READ_FILE), 8, 0)
    for directory in directories:
        assert libc.syscall(ADD_RULE, ruleset, 1, struct.pack("=Qi", READ_FILE, os.open(directory, os.O_PATH)), 0) == 0
    assert libc.prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0 and libc.syscall(RESTRICT_SELF, ruleset, 0) == 0


def compute_logit(model_class, directory):
    restrict_reads(SYSTEM_DIRECTORIES)
    try:
        return plug_ins.load_and_score(model_class, directory)[1]
    except (OSError, sqlite3.Error):
        return None


def main():
    model_classes = plug_ins.LoadingModel, plug_ins.LazyModel, plug_ins.NativeModel, plug_ins.DatabaseModel
    for parent in (None, sys.prefix):
        for model_class in (*model_classes, plug_ins.HarmlessModel):
            with tempfile.TemporaryDirectory(dir=parent) as name:
                logits = []
                for offset in (1, 2):
                    plug_ins.write_files(Path(name), offset)
                    with multiprocessing.get_context("fork").Pool(1) as pool:
                        logits.append(pool.apply(compute_logit, (model_class, Path(name))))
            location = "beside the code" if parent else "elsewhere"
            print(f"{model_class.__name__}, {location}: refused: {None in logits}, differs: {logits[0] != logits[1]}")


if __name__ == "__main__":
    main()
