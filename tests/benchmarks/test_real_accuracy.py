import pyarrow as pa
import pyarrow.csv

from benchmarks.harness.real_text import read_dataset, split_dataset
from benchmarks.peers.retraining import format_ngrams
from benchmarks.real_accuracy import measure_model
from expunge.files.synthetic import SyntheticData


def test_benchmark_measures_models_on_disjoint_splits(tmp_path):
    records = SyntheticData(1e-4).generate_held_out(12_000)
    classes = 2 - 2 * records["label"].to_numpy()
    pyarrow.csv.write_csv(pa.table({"tweet": records["text"], "class": classes}), tmp_path / "labeled_data.csv")
    table = read_dataset("davidson", tmp_path)
    split = split_dataset(table, 1)

    subword, logistic = (measure_model(name, split, 1) for name in ("subword", "logistic"))

    assert len({text for part in split for text in part["text"].to_pylist()}) == sum(map(len, split)) == len(table)
    assert split.held_out == split_dataset(table, 2).held_out
    assert subword["digits_average_precision"] == subword["16_shards_average_precision"]
    for name in ("digits_average_precision", "spaces_average_precision", "2000_records_f1"):
        assert subword[name] > logistic[name], name


def test_peers_get_the_ngrams_of_each_text():
    assert format_ngrams(pa.array(["ab cd", "a"])).to_pylist() == ["_ab_c ab_cd b_cd_ ", "_a___ "]
