"""Take a share of the import, the prediction load and the verification of a run of wave_recovery.py on another machine.

Start it with the flags and the environment of that run, and with a --driver-index from 1 to --driver-count less one.
The checks of its predictions are part of that run's result.
"""

import sys
from pathlib import Path

import uvloop

sys.path.insert(0, str(Path(__file__).resolve().parents[1]))

from benchmarks.harness import verification
from benchmarks.harness.clusters import Endpoints, import_share, read_attached_endpoints
from benchmarks.harness.dataset import Dataset
from benchmarks.harness.drivers import DriverGroup
from benchmarks.harness.gateway import GatewayClient
from benchmarks.harness.output import print_progress
from benchmarks.harness.profiles import Profile, create_parser, create_profile
from benchmarks.harness.shared_load import send_shared_load


async def train_share(endpoints: Endpoints, drivers: DriverGroup, shape: str) -> None:
    async with GatewayClient(endpoints) as gateway:
        await verification.train_exported_shards(gateway, drivers, shape)


def run_driver(profile: Profile, endpoints: Endpoints, drivers: DriverGroup) -> None:
    dataset = Dataset(profile)
    import_share(profile, endpoints, drivers, dataset.iterate_initial_records(drivers.index, drivers.count))
    for shape in profile.shapes if profile.stage != "import" else ():
        print_progress(f"{shape}: sending predictions")
        send_shared_load(profile, endpoints.token, dataset.messages, drivers, shape)
        if profile.is_verified_after(shape):
            print_progress(f"{shape}: training the exported shards")
            uvloop.run(train_share(endpoints, drivers, shape))


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--driver-index", type=int, required=True, help="this driver's index, from 1")
    arguments = parser.parse_args()
    profile = create_profile(arguments)
    if arguments.driver_index == 0:
        parser.error("driver 0 is wave_recovery.py")
    endpoints = read_attached_endpoints() or parser.error("set EXPUNGE_GATEWAY_URLS and EXPUNGE_TOKEN")
    run_driver(profile, endpoints, DriverGroup(profile, arguments.driver_index))


if __name__ == "__main__":
    main()
