import fcntl
import os
import sys

import numpy as np
import pytest

from expunge.models.weight_memory import create_memory_file, map_memory_file


@pytest.mark.skipif(sys.platform != "linux", reason="needs memory files")
def test_weights_are_sealed_on_a_python_that_was_built_without_memory_files(monkeypatch):
    for module, prefixes in ((os, ("memfd_", "MFD_")), (fcntl, ("F_ADD_SEALS", "F_SEAL_"))):
        for name in [name for name in vars(module) if name.startswith(prefixes)]:
            monkeypatch.delattr(module, name)
    with create_memory_file({"weights": np.arange(3, dtype=np.float32)}) as file:
        assert map_memory_file(file)["weights"].tolist() == [0, 1, 2]
        assert not os.get_inheritable(file.fileno())
        for change_file in (lambda: os.pwrite(file.fileno(), b"a", 0), lambda: os.ftruncate(file.fileno(), 0)):
            with pytest.raises(PermissionError):
                change_file()
