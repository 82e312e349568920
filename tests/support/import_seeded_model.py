"""A plug-in whose module seeds NumPy's global generator."""

import numpy as np

from tests.system.test_plug_in_loading import SeededModel

np.random.seed(0)


class ImportSeededModel(SeededModel):
    pass
