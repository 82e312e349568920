import pytest

from expunge.cli import record_partition
from expunge.cli.auditing import train_locally
from expunge.config import EnsembleConfig, TrainingSpecification
from expunge.data.records.schema import validate_records
from expunge.files.synthetic import SyntheticData
from expunge.models.weights import compute_weights_digest
from expunge.training.audit import train_records


def test_spilled_records_give_the_digests_of_one_table(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(record_partition, "MAX_BUFFER_BYTES", 20_000)
    specification = TrainingSpecification(EnsembleConfig(shard_count=4))
    table = validate_records(SyntheticData(1e-5, seed=1).generate_chunk(0), specification.ensemble)
    weights = train_records(table, specification)
    tables = [table.slice(start, 70) for start in range(0, len(table), 70)]
    digests = [trained.digest for trained in train_locally(tables, specification, [1, 3])]
    assert digests == [compute_weights_digest(weights[index]).hex() for index in (1, 3)]
