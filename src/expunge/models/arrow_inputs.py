"""Model inputs from Arrow tables. This is a separate module so that predictors do not import Arrow."""

import numpy as np
import pyarrow as pa

from expunge.data.kernels.columns import get_contiguous_array, get_packed_values
from expunge.models.base import Inputs, Texts


def get_inputs(table: pa.Table) -> Inputs:
    """Return the `features` or `text` column of a validated `table`, without a copy if it has one chunk."""
    array = get_contiguous_array(table["features" if "features" in table.column_names else "text"])
    if pa.types.is_fixed_size_list(array.type):
        return np.asarray(array.flatten(), np.float32).reshape(len(array), array.type.list_size)
    return Texts(*get_packed_values(array))
