"""Send further waves of new random users to an attached cluster that `wave_recovery.py --stage import` has loaded.

It checks the clients' history, but recomputes no scores. It takes the flags of `wave_recovery.py`.
"""

import itertools
import json
import time

import uvloop

from benchmarks import wave_recovery
from benchmarks.harness import checks
from benchmarks.harness.clusters import read_attached_endpoints
from benchmarks.harness.dataset import Dataset
from benchmarks.harness.gateway import GatewayClient
from benchmarks.harness.profiles import create_parser, create_profile
from benchmarks.harness.report import select_main_figures, summarize_wave
from benchmarks.harness.wave import WaveRun

parser = create_parser(__doc__)
parser.add_argument("--count", type=int, default=1)
parser.add_argument("--first-index", type=int, default=0, help="waves of different indexes erase different users")
parser.add_argument("--state", default="purged", choices=["retrained", "purged"])
arguments = parser.parse_args()
profile = create_profile(arguments)
dataset = Dataset(profile)


async def run_wave(shape: str, wave_index: int) -> None:
    seed = wave_index + 1
    # Live batches and erased users must differ from those of earlier runs, which would cost nothing.
    dataset._live_batch_sizes = [0] * (seed * 100_000)
    dataset.individual_user_ids = iter(dataset.synthetic.select_wave("uniform", 5000, seed + 10**6))
    user_ids = dataset.synthetic.select_wave(shape, profile.wave_size, seed)
    if shape == "new":
        account_count = (wave_index // len(profile.shapes) + 1) * profile.wave_size
        user_ids = dataset.synthetic.select_wave(shape, account_count)[: profile.wave_size]
    async with GatewayClient(read_attached_endpoints()) as gateway:
        wave_run = WaveRun(profile, dataset, gateway, user_ids, arguments.state, profile.day_seconds)
        history = await wave_run.run(await gateway.list_predictor_urls())
    start_time = min(trace.sent_at for trace in history.wave)
    if arguments.state == "retrained":
        for trace in history.wave + history.individual:
            for state in ("acknowledged", "retrained", "purged"):
                trace.reached_at.setdefault(state, trace.sent_at)
        history.ingested_batches.clear()
    summary = summarize_wave(history)
    violations = checks.check_predictions(history.predictions) + checks.check_latency(history.predictions, 1)
    if arguments.state == "purged":
        violations += wave_recovery.check_history(history)
    figures = {"shape": shape, "start": round(time.time() - (time.monotonic_ns() - start_time) / 1e9, 3)}
    figures |= {name: summary[name] for name in ("matched_records", "predictions", "stages")}
    print(json.dumps(select_main_figures(summary) | figures | {"violations": violations}), flush=True)


for index, shape in enumerate(itertools.islice(itertools.cycle(profile.shapes), arguments.count)):
    uvloop.run(run_wave(shape, arguments.first_index + index))
