import json

from benchmarks.model_kernels import CASES, run_benchmark


def test_benchmark_reports_each_model(capsys):
    run_benchmark(scale=0.00005, shard_count=2)
    results = [json.loads(line) for line in capsys.readouterr().out.splitlines()]
    assert [(result["model"], result["version"], result["aggregation"]) for result in results] == list(CASES)
    assert all(result["auc"] > 0.7 for result in results)
