"""The sizes at which the benchmarks run, and the command-line flags that override them."""

import argparse
import dataclasses
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from expunge.files.synthetic import FULL_USER_COUNT
from expunge.planning.recommendation import recommend_id_block_size

SLOW_SHARD_SECONDS = 253


def define_option(default: Any, help_text: str, **arguments: Any) -> Any:
    return field(default=default, metadata={"help": help_text, **arguments})


@dataclass(frozen=True, kw_only=True)
class Profile:
    """The defaults are the small profile."""

    seed: int = define_option(0, "seed of the data, the waves and the load")
    scale: float = define_option(0.001, "1 is 300 million records of 90 million users")
    user_stride: int = define_option(1, "load only every Nth user, and the accounts of the waves")
    shards: int = define_option(16, "shard count")
    placement: str = define_option("hash", "placement of users", choices=["hash", "id_block"])
    model: str = define_option("logistic", "model name; empty: the default")
    voters_per_prediction: int = define_option(0, "voters of each input, if the model is not fused; 0: all")
    metadata: str = define_option("etcd", "metadata store", choices=["etcd", "sqlite"])
    nodes: int = define_option(3, "node count")
    slots_per_node: int = define_option(2, "trainer slots of each node; 0: the default")
    predictors_per_node: int = define_option(1, "predictor processes of each node")
    min_slice_seconds: float = define_option(0, "pace of training after the import")
    deadline_seconds: float = define_option(900, "deadline of an acknowledgment")
    cluster_cpus: int = define_option(
        0, "pin the cluster to this many CPUs and the harness to the others; 0: no pinning"
    )
    extra_config: str = define_option("", "a TOML file with further tables, such as [cluster.s3]")
    log_directory: str = define_option("", "copy the temporary cluster's logs here; empty: only those of a failed run")
    allow_existing_records: bool = define_option(
        False, "use the cluster in EXPUNGE_GATEWAY_URLS even if it has records; their users may be erased permanently"
    )
    stage: str = define_option(
        "all",
        "with an attached cluster, run one stage, so that it can be paced in between",
        choices=["all", "import", "waves"],
    )
    driver_count: int = define_option(1, "machines that share the run; all but this one run wave_driver.py")
    exchange: str = define_option(
        "", "with several drivers, an empty shared directory, or a JSON file with the keys of [cluster.s3]"
    )
    import_round_tables: int = define_option(
        0, "above 0, each driver sends this many tables of 100,000 records, and then waits until all are trained"
    )
    worker_slots: int = define_option(0, "scale up to this many worker slots from the metric")
    worker_start_seconds: float = define_option(60, "delay from the metric's request until a worker starts")
    worker_loss_seconds: float = define_option(0, "above 0, kill a third of the workers this long into the wave")

    shapes: tuple[str, ...] = define_option(
        ("new", "adjacent", "uniform"), "wave shapes", nargs="+", type=str, choices=["new", "adjacent", "uniform"]
    )
    wave_size: int = define_option(5000, "accounts in a wave")
    bulk_requests: int = define_option(10, "number of requests that carry a wave")
    single_rate: float = define_option(0, "above 0, send one request for each account, at this rate a second")
    individual_rate: float = define_option(2, "individual erasures a second")
    ingest_rate: float = define_option(500, "live records a second")
    day_seconds: float = define_option(0, "duration of an ordinary day before the first wave; half is measured")
    quiet_seconds: float = define_option(3, "measured time before each wave")
    wave_period_seconds: float = define_option(
        0, "above 0, delay each wave until the Unix time is a multiple of this, so that another tool can time a fault"
    )
    killed_node: str = define_option(
        "none",
        "kill this node of a temporary cluster a second into each wave, until it is retrained; needs --hedge-seconds",
        choices=["none", "follower", "leader"],
    )
    timeout_seconds: float = define_option(1200, "limit of the import's training, and of each wave through its purge")

    rate: float = define_option(40_000, "predictions a second, of all drivers together")
    messages_per_request: int = define_option(1, "messages in each prediction request")
    message_count: int = define_option(100_000, "distinct messages that the predictions draw from")
    connections: int = define_option(1024, "connections of each load generator")
    load_threads: int = define_option(0, "threads of the load generator; 0: one for each 20,000 requests a second")
    version_token: bool = define_option(True, "send the version token")
    hedge_seconds: float = define_option(0, "above 0, retry on another predictor, and hedge after this silence")

    max_prediction_seconds: float = define_option(0, "above 0, a prediction fails without a 200 within this time")
    awaits_writes: bool = define_option(False, "keep the load on until the wave's models and checkpoints are on disk")
    min_recall_ratio: float = define_option(0.9, "lowest accepted recall, relative to the settled ensemble's")
    verify_each_wave: bool = define_option(True, "recompute scores and audit after each wave, not only the last")

    def is_verified_after(self, shape: str) -> bool:
        return self.verify_each_wave or shape == self.shapes[-1]

    def format_config(self) -> str:
        """Return the cluster's TOML configuration."""
        block_size = recommend_id_block_size(round(FULL_USER_COUNT * self.scale), self.shards)
        return f"""
            ensemble.shard_count = {self.shards}
            ensemble.placement = "{self.placement}"
            ensemble.id_block_size = {block_size}
            {f"ensemble.voters_per_prediction = {self.voters_per_prediction}" if self.voters_per_prediction else ""}
            {f'model.name = "{self.model}"' if self.model else ""}
            erasure = {{ deadline_seconds = {self.deadline_seconds} }}
            serving = {{ processes_per_node = {self.predictors_per_node} }}
            {f"training.slots_per_node = {self.slots_per_node}" if self.slots_per_node else ""}
            training.min_slice_seconds = {self.min_slice_seconds}
            {Path(self.extra_config).read_text() if self.extra_config else ""}
        """


_MEDIUM = Profile(
    scale=0.1, shards=128, nodes=4, slots_per_node=4, wave_size=50_000, ingest_rate=5000, verify_each_wave=False
)
_FULL = dataclasses.replace(_MEDIUM, scale=1, shards=1024, nodes=16, load_threads=4, timeout_seconds=3600)
_PRODUCTION = dataclasses.replace(
    _FULL,
    model="",
    slots_per_node=0,
    day_seconds=120,
    awaits_writes=True,
    quiet_seconds=10,
    connections=4096,
    hedge_seconds=0.2,
    max_prediction_seconds=1,
)
PROFILES = {
    "tiny": Profile(
        scale=0.0001,
        shards=8,
        slots_per_node=1,
        wave_size=200,
        rate=2000,
        ingest_rate=100,
        quiet_seconds=1,
        timeout_seconds=240,
        message_count=10_000,
        connections=96,
        min_recall_ratio=0.5,
    ),
    "small": Profile(),
    "many-shards": Profile(shards=1024, slots_per_node=4),
    # More slots hardly shorten a wave on 32 CPUs, and delay predictions (journal/decisions/release-comparison.md).
    "medium": dataclasses.replace(_MEDIUM, model="", slots_per_node=6),
    "full": _FULL,
    "production": _PRODUCTION,
    # Six machines, each with the records, the shards and the load that one of the 16 has.
    "production-6": dataclasses.replace(
        _PRODUCTION, scale=0.375, shards=384, nodes=6, rate=15_000, ingest_rate=1875, connections=1536
    ),
    # Six machines of 4 cores, which include the quorum, and 57 of 2.
    "wide": dataclasses.replace(_PRODUCTION, nodes=63, driver_count=5, connections=1008, load_threads=3),
    "large": dataclasses.replace(
        _PRODUCTION,
        scale=10 / 3,
        shards=4096,
        nodes=48,
        wave_size=500_000,
        rate=250_000,
        ingest_rate=15_000,
        individual_rate=3.5,
        driver_count=12,
        connections=2304,
        load_threads=3,
    ),
    # Needs PyTorch, and examples/pytorch_model on PYTHONPATH.
    "neural": dataclasses.replace(
        _MEDIUM, model="torch_model:TorchModel", voters_per_prediction=16, slots_per_node=8, predictors_per_node=2
    ),
    "slow": dataclasses.replace(
        _FULL,
        user_stride=100,
        nodes=4,
        slots_per_node=16,
        min_slice_seconds=SLOW_SHARD_SECONDS / 36,
        single_rate=50_000 / 60,
        individual_rate=3000 / 86_400,
        ingest_rate=1,
        quiet_seconds=10,
        timeout_seconds=7200,
    ),
}


def create_parser(description: str, option_names: tuple[str, ...] | None = None) -> argparse.ArgumentParser:
    """Return a parser of --profile, --json and the fields of Profile in `option_names` (default: all)."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--profile", choices=PROFILES, default="small")
    parser.add_argument("--json", action="store_true", help="print the result as JSON")
    for option in dataclasses.fields(Profile):
        if option_names is None or option.name in option_names:
            conversion = {"action": argparse.BooleanOptionalAction} if option.type is bool else {"type": option.type}
            flag = "--" + option.name.replace("_", "-")
            parser.add_argument(flag, default=argparse.SUPPRESS, **(conversion | dict(option.metadata)))
    return parser


def create_profile(arguments: argparse.Namespace) -> Profile:
    names = {option.name for option in dataclasses.fields(Profile)}
    overrides = {name: value for name, value in vars(arguments).items() if name in names}
    return dataclasses.replace(PROFILES[arguments.profile], **overrides)
