"""The blocking SDK: each method runs that of an AsyncClient on the client's own event loop thread."""

import asyncio
import functools
import os
import threading
import time
import weakref
from collections.abc import Callable, Coroutine, Iterable, Iterator, Sequence
from datetime import datetime
from typing import Any, Concatenate, ParamSpec, Self, TypeVar

from expunge.api import ErasureInfo, IngestResult, Prediction
from expunge.client.async_client import (
    DEFAULT_TIMEOUT_SECONDS,
    FEED_POLL_SECONDS,
    PER_ITEM_QUERY,
    AsyncClient,
    AsyncErasure,
    ErasedItems,
    ErasureView,
    pair_with_cursors,
    sum_ingest_results,
    sum_item_results,
)
from expunge.client.bodies import (
    ErasureItemBody,
    Id,
    ItemEncoder,
    Record,
    encode_erasure_body,
    encode_prediction_body,
    encode_record,
    encode_record_chunks,
    encode_user_ids,
)
from expunge.client.endpoints import parse_urls
from expunge.client.event_loop import ForkSafeLoop
from expunge.errors import InvalidInputError
from expunge.formats import ErasureState
from expunge.privacy.bodies import UserMatches

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

# A child process inherits neither the loop threads nor the right to use their sockets. The references keep the child's
# garbage collector from closing them, which would change the epoll set that it shares with the parent.
_inherited_threads: list["ClientThread"] = []


class ClientThread:
    """An AsyncClient, and the thread that runs its event loop until `stop`."""

    def __init__(self, client: AsyncClient) -> None:
        self.client = client
        self.process_id = os.getpid()
        self._loop = ForkSafeLoop()
        self._stop_requested = asyncio.Event()
        # Orders each submission before or after `stop`, because a later one would never finish.
        self._submission_lock = threading.Lock()
        self._is_stopped = False
        self._thread = threading.Thread(target=self._run_loop, name="expunge-client", daemon=True)
        self._thread.start()

    def _run_loop(self) -> None:
        # On exit, the runner cancels the calls that are still running.
        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(self._stop_requested.wait())
            for task in asyncio.all_tasks(self._loop):
                task.cancel()
            runner.run(self.client.close())

    def run(self, coroutine: Coroutine[Any, Any, Result]) -> Result:
        with self._submission_lock:
            if self._is_stopped:
                coroutine.close()
                raise InvalidInputError("the client is closed")
            future = asyncio.run_coroutine_threadsafe(coroutine, self._loop)
        try:
            return future.result()
        finally:
            future.cancel()  # Ends the call if a KeyboardInterrupt ended the wait.

    def stop(self) -> None:
        if self.process_id != os.getpid():
            _inherited_threads.append(self)
            return
        with self._submission_lock:
            self._is_stopped = True
        self._loop.call_soon_threadsafe(self._stop_requested.set)
        if threading.current_thread() is not self._thread:
            self._thread.join()


def create_blocking_method(
    method: Callable[Concatenate[AsyncClient, Parameters], Coroutine[Any, Any, Result]],
) -> Callable[Concatenate["Client", Parameters], Result]:
    @functools.wraps(method)
    def run_method(client: "Client", /, *args: Parameters.args, **kwargs: Parameters.kwargs) -> Result:
        thread = client._get_thread()
        return thread.run(method(thread.client, *args, **kwargs))

    return run_method


async def wait_for_erasure(
    client: AsyncClient, erasure: ErasureView, state: ErasureState, timeout_seconds: float | None
) -> AsyncErasure:
    return await AsyncErasure(client, erasure.info).wait_until(state, timeout_seconds)


class Erasure(ErasureView):
    """A durable erasure."""

    def __init__(self, client: "Client", erasure: AsyncErasure) -> None:
        self._client = client
        self._set_info(erasure.info)

    def wait_until(self, state: ErasureState, timeout_seconds: float | None = None) -> Self:
        """Update this object until it has reached `state`, and return it. A TimeoutError cancels nothing."""
        self._set_info(self._client._wait_for_erasure(self, state, timeout_seconds).info)
        return self


class Client:
    """The blocking form of AsyncClient, with the same parameters. It is thread-safe, and usable after a fork.

    Arguments are iterated and encoded on the calling thread, so a slow generator delays no other thread's call.
    """

    def __init__(
        self,
        gateway_urls: str | Iterable[str],
        token: str | os.PathLike[str],
        *,
        predictor_urls: str | Iterable[str] | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS,
        min_version: int | None = None,
        ensemble: str | None = None,
    ) -> None:
        self._create_client = functools.partial(
            AsyncClient,
            parse_urls(gateway_urls, "gateway_urls"),
            token,
            predictor_urls=None if predictor_urls is None else parse_urls(predictor_urls, "predictor_urls"),
            ca_file=ca_file,
            timeout_seconds=timeout_seconds,
            ensemble=ensemble,
        )
        self._lock = threading.Lock()
        self._start_thread(self._create_client(min_version=min_version))

    def _start_thread(self, client: AsyncClient) -> None:
        thread = ClientThread(client)
        self._stop_thread = weakref.finalize(self, thread.stop)
        self._thread = thread

    def _get_thread(self) -> ClientThread:
        if self._thread.process_id != os.getpid():
            with self._lock:
                if not self._stop_thread.alive:
                    raise InvalidInputError("the client is closed")
                if self._thread.process_id != os.getpid():
                    client = self._create_client()
                    client._version_order = self._thread.client._version_order.copy_token()
                    self._start_thread(client)
        return self._thread

    @property
    def min_version(self) -> int | None:
        """The version token: the highest version in any prediction, erasure or status that this client has received."""
        return self._thread.client.min_version

    @property
    def ensemble(self) -> str | None:
        return self._thread.client.ensemble

    def predict(
        self,
        texts: Iterable[str] | None = None,
        *,
        features: Iterable[Sequence[float]] | None = None,
        timeout_seconds: float | None = None,
        ensemble: str | None = None,
    ) -> Prediction:
        """Score up to 1,024 `texts`, `features` vectors or pairs of both, at a version no older than any before."""
        ensemble = self.ensemble if ensemble is None else ensemble
        return self._predict_encoded(encode_prediction_body(texts, features, ensemble), ensemble, timeout_seconds)

    def ingest(self, records: Iterable[Record], *, verbatim_ids: bool = False) -> IngestResult:
        """Store any number of `records` durably, in chunks. After an error, it is safe to send all of them again."""
        return sum_ingest_results([self._ingest_chunk(chunk) for chunk in encode_record_chunks(records, verbatim_ids)])

    def ingest_items(self, records: Iterable[object], *, verbatim_ids: bool = False) -> IngestResult:
        """Like `ingest`, but an invalid record raises nothing. The result's `items` has one entry for each record."""
        encoder = ItemEncoder(encode_record)
        chunks = encode_record_chunks(records, verbatim_ids, encoder.encode_item)
        return sum_item_results([self._ingest_chunk(chunk, PER_ITEM_QUERY) for chunk in chunks], encoder)

    def erase(
        self,
        user_ids: Iterable[Id] = (),
        records: Iterable[Record] = (),
        *,
        wait: ErasureState = "acknowledged",
        requested_at: datetime | None = None,
        reference: str | None = None,
        verbatim_ids: bool = False,
    ) -> Erasure:
        """Erase `user_ids` and `records` (dicts with user_id and record_id), and return once the state is `wait`."""
        return Erasure(
            self,
            self._erase_encoded(encode_erasure_body(user_ids, records, verbatim_ids, requested_at, reference), wait),
        )

    def erase_items(
        self,
        user_ids: Iterable[object] = (),
        records: Iterable[object] = (),
        *,
        wait: ErasureState = "acknowledged",
        requested_at: datetime | None = None,
        reference: str | None = None,
        verbatim_ids: bool = False,
    ) -> ErasedItems[Erasure]:
        """Like `erase`, but an invalid item raises nothing: the valid ones are erased, and each gets a result."""
        items = self._erase_encoded_items(
            ErasureItemBody(user_ids, records, verbatim_ids, requested_at, reference), wait
        )
        return ErasedItems(Erasure(self, items.erasure) if items.erasure else None, items.user_ids, items.records)

    def get_erasure(self, erasure_id: str, *, wait: ErasureState | None = None) -> Erasure:
        """Return the current state of an erasure. With `wait`, first wait up to 10 s for that state."""
        return Erasure(self, self._get_erasure(erasure_id, wait=wait))

    def iterate_erasures(
        self, cursor: str | None = None, *, follow: bool = True
    ) -> Iterator[tuple[ErasureInfo, str | None]]:
        """Yield each change of an erasure's state at least once, with the cursor to store once it is handled."""
        while True:
            page = self.get_erasure_changes(cursor)
            yield from pair_with_cursors(page, cursor)
            cursor = page.cursor
            if not page.has_more:
                if not follow:
                    return
                time.sleep(FEED_POLL_SECONDS)

    def preview_erasure(self, user_ids: Iterable[Id], *, verbatim_ids: bool = False) -> UserMatches:
        """Count the records that an erasure of up to 100,000 `user_ids` would remove. It erases nothing."""
        return self._preview_encoded(encode_user_ids(user_ids, verbatim_ids))

    def get_erasure_results(
        self, erasure_id: str, user_ids: Iterable[Id], *, verbatim_ids: bool = False
    ) -> UserMatches:
        """Count the records that a retrained erasure removed of each of `user_ids`, all of which it must name."""
        return self._get_results_encoded(erasure_id, encode_user_ids(user_ids, verbatim_ids))

    ingest_arrow = create_blocking_method(AsyncClient.ingest_arrow)
    get_erasure_changes = create_blocking_method(AsyncClient.get_erasure_changes)
    get_ingest_rules = create_blocking_method(AsyncClient.get_ingest_rules)
    normalize_user_ids = create_blocking_method(AsyncClient.normalize_user_ids)
    find_damaged_ids = create_blocking_method(AsyncClient.find_damaged_ids)
    preview_records = create_blocking_method(AsyncClient.preview_records)
    find_erased_spellings = create_blocking_method(AsyncClient.find_erased_spellings)
    get_receipt = create_blocking_method(AsyncClient.get_receipt)
    get_user_receipts = create_blocking_method(AsyncClient.get_user_receipts)
    get_receipt_key = create_blocking_method(AsyncClient.get_receipt_key)
    get_erasure_report = create_blocking_method(AsyncClient.get_erasure_report)
    get_status = create_blocking_method(AsyncClient.get_status)
    wait_until_trained = create_blocking_method(AsyncClient.wait_until_trained)
    wait_until_settled = create_blocking_method(AsyncClient.wait_until_settled)
    get_specification = create_blocking_method(AsyncClient.get_specification)
    get_version = create_blocking_method(AsyncClient.get_version)
    audit_shard = create_blocking_method(AsyncClient.audit_shard)
    export_shard = create_blocking_method(AsyncClient.export_shard)
    export_user = create_blocking_method(AsyncClient.export_user)
    search_conflicts = create_blocking_method(AsyncClient.search_conflicts)
    download_backup_archive = create_blocking_method(AsyncClient.download_backup_archive)
    download_base_archive = create_blocking_method(AsyncClient.download_base_archive)
    complete_backup = create_blocking_method(AsyncClient.complete_backup)
    create_ensemble = create_blocking_method(AsyncClient.create_ensemble)
    get_ensemble = create_blocking_method(AsyncClient.get_ensemble)
    list_ensembles = create_blocking_method(AsyncClient.list_ensembles)
    wait_until_built = create_blocking_method(AsyncClient.wait_until_built)
    promote_ensemble = create_blocking_method(AsyncClient.promote_ensemble)
    set_thresholds = create_blocking_method(AsyncClient.set_thresholds)
    unpin_ensemble = create_blocking_method(AsyncClient.unpin_ensemble)
    delete_ensemble = create_blocking_method(AsyncClient.delete_ensemble)
    accept_recovery = create_blocking_method(AsyncClient.accept_recovery)
    confirm_retention = create_blocking_method(AsyncClient.confirm_retention)
    finalize_upgrade = create_blocking_method(AsyncClient.finalize_upgrade)
    remove_node = create_blocking_method(AsyncClient.remove_node)
    add_quorum_member = create_blocking_method(AsyncClient.add_quorum_member)
    remove_quorum_member = create_blocking_method(AsyncClient.remove_quorum_member)
    _predict_encoded = create_blocking_method(AsyncClient._predict_encoded)
    _ingest_chunk = create_blocking_method(AsyncClient._ingest_chunk)
    _erase_encoded = create_blocking_method(AsyncClient._erase_encoded)
    _erase_encoded_items = create_blocking_method(AsyncClient._erase_encoded_items)
    _preview_encoded = create_blocking_method(AsyncClient._preview_encoded)
    _get_results_encoded = create_blocking_method(AsyncClient._get_results_encoded)
    _get_erasure = create_blocking_method(AsyncClient.get_erasure)
    _wait_for_erasure = create_blocking_method(wait_for_erasure)

    def close(self) -> None:
        """Cancel running calls, close the connections and stop the thread."""
        self._stop_thread()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
