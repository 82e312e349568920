"""Send open-loop predictions to a running cluster, report their latency, and check the answers.

EXPUNGE_GATEWAY_URLS and EXPUNGE_TOKEN name the cluster. For a higher rate than one machine can send, run this on
several machines at once, each with its own --seed, and add their rates. SIGTERM ends the load early. The exit status
is 1 if a check fails.
"""

import asyncio
import signal
import sys
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness.checks import check_latency, check_no_failures, check_predictions
from benchmarks.harness.clusters import Endpoints, read_attached_endpoints
from benchmarks.harness.gateway import GatewayClient
from benchmarks.harness.load import summarize_requests
from benchmarks.harness.output import print_result
from benchmarks.harness.profiles import create_parser, create_profile
from benchmarks.harness.wave import create_prediction_load
from expunge.files.synthetic import SyntheticData

OPTION_NAMES = (
    "seed",
    "rate",
    "messages_per_request",
    "message_count",
    "connections",
    "version_token",
    "hedge_seconds",
    "max_prediction_seconds",
    "load_threads",
)


async def list_predictor_urls(endpoints: Endpoints) -> list[str]:
    async with GatewayClient(endpoints) as gateway:
        return await gateway.list_predictor_urls()


def main() -> int:
    parser = create_parser(__doc__, OPTION_NAMES)
    parser.add_argument("--seconds", type=float, default=10, help="duration of the load")
    parser.add_argument("--records", type=Path, help="write the record of each request to this .npy file")
    parser.add_argument(
        "--baseline-urls",
        nargs="+",
        help="send the same requests to these servers instead, such as nginx's empty reply",
    )
    arguments = parser.parse_args()
    profile = create_profile(arguments)
    endpoints = read_attached_endpoints() or parser.error("set EXPUNGE_GATEWAY_URLS and EXPUNGE_TOKEN")
    messages = SyntheticData(profile.scale, profile.seed).generate_held_out(profile.message_count)["text"].to_pylist()
    predictor_urls = arguments.baseline_urls or asyncio.run(list_predictor_urls(endpoints))
    with create_prediction_load(profile, predictor_urls, endpoints.token, messages, arguments.seconds) as load:
        signal.signal(signal.SIGTERM, lambda *_: load.end_schedule())
        records = load.wait()
    if arguments.records:
        np.save(arguments.records, records)
    violations = check_no_failures(records) if arguments.baseline_urls else check_predictions(records)
    if profile.max_prediction_seconds:
        violations += check_latency(records, profile.max_prediction_seconds)
    print_result({"predictions": summarize_requests(records), "violations": violations}, arguments.json)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
