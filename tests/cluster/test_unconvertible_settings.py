"""A configuration value that a library cannot convert gives an error message, not a traceback."""

import pytest

from expunge.cluster.deployment import load_cluster_config
from expunge.cluster.validation import check_cluster_config
from expunge.errors import InvalidInputError


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("ensemble.seed = " + "9" * 5000, "digits"),
        ("ensemble.seed = " + "[" * 5000, "recursion"),
        ('cluster.ledger_archive = "~no-such-user/archive"', "no-such-user"),
        ('cluster.etcd_endpoints = ["http://[::1:2379"]', "etcd_endpoints"),
        ('cluster.ledger_archive = { endpoint = "http://[", bucket = "b", metadata_endpoint = "m" }', "endpoint"),
    ],
    ids=lambda value: value[:24],
)
def test_value_that_a_library_cannot_convert_is_refused(tmp_path, text, expected_message):
    (tmp_path / "config.toml").write_text(text)
    with pytest.raises(InvalidInputError, match=expected_message):
        check_cluster_config(load_cluster_config(tmp_path / "config.toml").cluster)
