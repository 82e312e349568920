"""Model inputs from Arrow tables. This is a separate module so that predictors do not import Arrow."""

import numpy as np
import pyarrow as pa

from expunge.config import EnsembleConfig
from expunge.data.kernels.columns import get_contiguous_array, get_packed_values
from expunge.data.records.extra_fields import get_extra_features, get_record_weights
from expunge.data.records.named_labels import get_label_matrix, get_single_labels
from expunge.models.base import Inputs, Labels, Targets, Texts, TextsWithFeatures


def get_inputs(table: pa.Table, extra_feature_count: int = 0) -> Inputs:
    """Return the `text` or `features` column of a validated `table`, without a copy if it has one chunk."""
    if "text" not in table.column_names:
        array = get_contiguous_array(table["features"])
        return np.asarray(array.flatten(), np.float32).reshape(len(array), array.type.list_size)
    texts = Texts(*get_packed_values(table["text"]))
    return TextsWithFeatures(texts, *get_extra_features(table, extra_feature_count)) if extra_feature_count else texts


def get_training_records(table: pa.Table, ensemble: EnsembleConfig) -> tuple[Inputs, Labels]:
    """Return the rows of a validated `table` as `ensemble` reads them. A row may have no known label."""
    if not ensemble.label_names:
        return get_inputs(table), get_single_labels(table)
    targets = Targets(get_label_matrix(table, ensemble), get_record_weights(table))
    return get_inputs(table, ensemble.extra_feature_count), targets
