"""Fixtures that run real clusters."""

import gc
import itertools
import os
import shutil
from collections.abc import Callable, Generator, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from expunge.cluster.temporary import TemporaryCluster
from expunge.services.main import GC_ALLOCATION_THRESHOLD
from tests.support.garage import Garage, run_garage
from tests.support.mock_s3 import MockS3, run_mock_s3
from tests.support.serving import wait_until_serving

pytest_plugins = ["tests.support.scheduling"]

# As in a role's process. The default spends up to a tenth of the time of the simulations on collections.
gc.set_threshold(GC_ALLOCATION_THRESHOLD)


@pytest.hookimpl(wrapper=True)
def pytest_collection() -> Generator[None, object, object]:
    """The modules and the test items live until the end, so no garbage collection needs to traverse them."""
    gc.disable()
    try:
        return (yield)
    finally:
        gc.freeze()
        gc.enable()


@pytest.fixture(scope="session", autouse=True)
def isolate_state_directory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    """Keep the default ledger archive of a bare `expunge up` out of the user's home directory."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield


@pytest.fixture
def start_cluster(tmp_path: Path) -> Iterator[Callable[..., TemporaryCluster]]:
    """Return a function that starts a cluster from `config_text`, `node_count` and `metadata`, for one test.

    It returns when the cluster serves or, with `is_serving=False`, as soon as the processes listen.
    """
    cluster_indexes = itertools.count()
    with ExitStack() as clusters:

        def start_temporary_cluster(*arguments: Any, is_serving: bool = True, **options: Any) -> TemporaryCluster:
            directory = tmp_path / f"cluster-{next(cluster_indexes)}"
            cluster = clusters.enter_context(TemporaryCluster(directory, *arguments, **options))
            if is_serving:
                wait_until_serving(cluster)
            return cluster

        yield start_temporary_cluster


@pytest.fixture(params=["sqlite", "etcd"])
def metadata(request: pytest.FixtureRequest) -> str:
    """Run the test once for each metadata store."""
    return request.param


@pytest.fixture
def garage(tmp_path: Path) -> Iterator[Garage]:
    """A real S3 server on loopback, with one empty bucket."""
    if not shutil.which("garage") and not os.environ.get("CI"):
        pytest.skip("garage is not on PATH")
    with run_garage(tmp_path / "garage") as server:
        yield server


@pytest.fixture
def mock_s3() -> Iterator[MockS3]:
    with run_mock_s3() as server:
        yield server
