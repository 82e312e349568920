"""Wraps functions of a role's process, and appends its events to $WAVE_TRACE/NODE.ROLE.PID.jsonl once a second.

An event is [start, end, name, *fields], in Unix time. A "total" event sums the frequent calls of one label in 0.1 s:
[start, end, "total", label, count, seconds, max_seconds]. A hook that no longer fits the code records "hook_error".
"""

import concurrent.futures
import contextlib
import functools
import gc
import importlib
import inspect
import os
import resource
import sys
import threading
from time import sleep, thread_time, time

import msgspec

BUCKETS_PER_SECOND = 10
MIN_COLLECTION_SECONDS = 0.005
STACK_INTERVAL_SECONDS = 0.021
STACK_DEPTH = 4
SAMPLED_ROLES = ("controller", "reducer", "predictor", "store", "agent", "ledger", "gateway")
events = []
totals = {}
reported_errors = set()
# `thread_state.job` is the JobRecord of the job that this thread runs.
thread_state = threading.local()


def record_error(label, error):
    if label not in reported_errors:
        reported_errors.add(label)
        events.append((time(), time(), "hook_error", label, repr(error)))


def add_total(label, start_time):
    seconds = time() - start_time
    total = totals.setdefault((int(start_time * BUCKETS_PER_SECOND), label), [0, 0, 0])
    total[0] += 1
    total[1] += seconds
    total[2] = max(total[2], seconds)


def write_events(path):
    encoder = msgspec.json.Encoder(enc_hook=str)
    with open(path, "ab", buffering=0) as file:
        while True:
            sleep(1)
            batch = events[:]
            del events[: len(batch)]
            for key in list(totals):
                start_time = key[0] / BUCKETS_PER_SECOND
                batch.append((start_time, start_time, "total", key[1], *totals.pop(key)))
            with contextlib.suppress(OSError):
                file.write(encoder.encode_lines(batch))


def sample_stacks():
    """Record the main thread's innermost functions of Expunge. A call that releases the GIL is overrepresented."""
    thread_id = threading.main_thread().ident
    while True:
        sleep(STACK_INTERVAL_SECONDS)
        frame, names = sys._current_frames()[thread_id], []
        if frame.f_code.co_name == "run_service":
            continue
        while frame and len(names) < STACK_DEPTH:
            if not names or "/expunge/" in frame.f_code.co_filename:
                names.append(frame.f_code.co_qualname)
            frame = frame.f_back
        del frame
        events.append((time(), time(), "stack", "<".join(names)))


def wrap_function(target, create_wrapper):
    """Replace `target`, which is "module:Class.function" below `expunge`, with `create_wrapper(function)`."""
    try:
        module_name, _, path = target.partition(":")
        *owner_names, name = path.split(".")
        owner = functools.reduce(getattr, owner_names, importlib.import_module(f"expunge.{module_name}"))
        function = getattr(owner, name)
        setattr(owner, name, functools.wraps(function)(create_wrapper(function)))
    except Exception as error:
        record_error(target, error)


def observe_calls(target, observe):
    """Call `observe(start_time, *arguments)` after each call of `target`, whether it returns or raises."""

    def notify_observer(start_time, arguments):
        try:
            observe(start_time, *arguments)
        except Exception as error:
            record_error(target, error)

    def create_wrapper(function):
        def call_function(*arguments, **options):
            start_time = time()
            try:
                return function(*arguments, **options)
            finally:
                notify_observer(start_time, arguments)

        async def await_function(*arguments, **options):
            start_time = time()
            try:
                return await function(*arguments, **options)
            finally:
                notify_observer(start_time, arguments)

        return await_function if inspect.iscoroutinefunction(function) else call_function

    wrap_function(target, create_wrapper)


def trace_span(target, name, get_fields=lambda *_: ()):
    observe_calls(target, lambda start, *arguments: events.append((start, time(), name, *get_fields(*arguments))))


def trace_total(target, label):
    observe_calls(target, lambda start, *_: add_total(label, start))


def trace_common_events(role):
    def record_call(start_time, pool, host, port, request, *_):
        label = type(request).__name__
        if role in ("trainer", "reducer") and not label.startswith("Poll"):
            events.append((start_time, time(), "call", label, f"{host}:{port}"))
        else:
            add_total(f"call:{label}", start_time)

    def record_collection(phase, info):
        if phase == "start":
            thread_state.collection_time = time()
        elif time() - thread_state.collection_time > MIN_COLLECTION_SECONDS:
            events.append((thread_state.collection_time, time(), "collection", info["generation"]))

    observe_calls("transport.rpc:RpcPool._send_request", record_call)
    trace_span("transport.rpc:_ClientConnection._open_transport", "connect", lambda _, host, port, *__: (host, port))
    gc.callbacks.append(record_collection)


def trace_storage():
    def time_handler(function):
        def start_handler(server, routes, label, *arguments):
            start_time, result = time(), function(server, routes, label, *arguments)
            result[0].add_done_callback(lambda _: add_total(f"serve:{label}", start_time))
            return result

        return start_handler

    wrap_function("transport.rpc:RpcServer.start_handler", time_handler)
    for name in ("fsync", "fdatasync"):
        trace_total(f"storage.disk.durability:os.{name}", "fsync")


class JobRecord:
    """The wall and CPU seconds of each phase of a job, without its nested phases, and the intervals of its waits."""

    def __init__(self):
        self.stack, self.phases, self.waits = ["other"], {}, []
        self.wall_time, self.cpu_time = time(), thread_time()

    def charge_phase(self):
        wall_time, cpu_time = time(), thread_time()
        phase = self.phases.setdefault(self.stack[-1], [0, 0])
        phase[0] += wall_time - self.wall_time
        phase[1] += cpu_time - self.cpu_time
        self.wall_time, self.cpu_time = wall_time, cpu_time

    def run_phase(self, label, function, arguments, options):
        self.charge_phase()
        start_time = self.wall_time
        self.stack.append(label)
        try:
            return function(*arguments, **options)
        finally:
            self.charge_phase()
            self.stack.pop()
            if label.startswith("wait") and self.wall_time - start_time > 0.0005:
                self.waits.append((start_time, self.wall_time, label))


def trace_phase(target, label):
    def create_wrapper(function):
        def call_function(*arguments, **options):
            if (job := getattr(thread_state, "job", None)) is None:
                return function(*arguments, **options)
            return job.run_phase(label, function, arguments, options)

        return call_function

    wrap_function(target, create_wrapper)


def read_thread_counters():
    """Return this thread's seconds in the run queue, its blocks read from disk, and its minor page faults."""
    if not hasattr(thread_state, "descriptor"):
        thread_state.descriptor = os.open("/proc/thread-self/schedstat", os.O_RDONLY)
    usage = resource.getrusage(resource.RUSAGE_THREAD)
    return int(os.pread(thread_state.descriptor, 128, 0).split()[1]) / 1e9, usage.ru_inblock, usage.ru_minflt


def trace_trainer():
    get_result = concurrent.futures.Future.result

    def wait_for_result(future, timeout=None):
        if (job := getattr(thread_state, "job", None)) is None or future.done():
            return get_result(future, timeout)
        return job.run_phase(f"wait:{job.stack[-1]}", get_result, (future, timeout), {})

    def time_job(function):
        def run_job(context):
            first_counters, start_time, report = read_thread_counters(), time(), None
            job = thread_state.job = JobRecord()
            try:
                report = function(context)
                return report
            finally:
                job.charge_phase()
                thread_state.job = None
                counters = [last - first for first, last in zip(first_counters, read_thread_counters(), strict=True)]
                sizes = [getattr(report, name, None) for name in ("record_count", "trained_slice_count")]
                attempt_id = context.job.attempt_id
                events.append((start_time, time(), "job", attempt_id, job.phases, *counters, *sizes))
                events.extend((*wait[:2], "wait", attempt_id, wait[2]) for wait in job.waits)

        return run_job

    def time_lock(function):
        @contextlib.contextmanager
        def hold_lock(*arguments):
            with contextlib.ExitStack() as stack:
                if (job := getattr(thread_state, "job", None)) is None:
                    stack.enter_context(function(*arguments))
                else:
                    job.run_phase("wait:lock", stack.enter_context, (function(*arguments),), {})
                yield

        return hold_lock

    concurrent.futures.Future.result = wait_for_result
    wrap_function("services.trainer.server:run_job", time_job)
    wrap_function("training.context:hold_lock", time_lock)
    for target, label in {
        "services.trainer.compute_lock:ComputeLock.acquire": "wait:lock",
        "services.trainer.compute_lock:ComputeLock.yield_to_earlier_jobs": "wait:lock",
        "storage.objects.local_objects:LocalObjects.read_range": "read_file",
        "training.jobs:read_manifest": "read_manifest",
        "training.shard_update:ShardUpdate.__init__": "update",
        "training.shard_records:ShardReader.__init__": "read_batches",
        "training.shard_update:ShardUpdate._read_training_records": "read_records",
        "training.checkpoints:CheckpointChain.load_state": "load_checkpoint",
        "training.checkpoints:CheckpointChain.append_checkpoint": "checkpoint",
        "training.checkpoints:CheckpointChain.wait_for_entries": "write_checkpoints",
        "training.training_state:LocalTrainingState.train_parts": "kernel",
        "training.training_state:LocalTrainingState.export_model": "export",
        "training.jobs:_write_model": "write_model",
        "training.jobs:_write_manifest": "write_manifest",
    }.items():
        trace_phase(target, label)
    trainer = "services.trainer.server:Trainer"
    trace_span(
        f"{trainer}._run_attempt",
        "attempt",
        lambda _, job: (
            job.attempt_id,
            job.kind,
            job.snapshot.shard_index,
            job.is_pipelined,
            len(job.snapshot.batches),
        ),
    )
    trace_span(f"{trainer}._load_tombstones", "tombstones", lambda _, job: (job.attempt_id,))
    trace_span(f"{trainer}._send_report", "report", lambda _, report: (report.attempt_id, type(report).__name__))


LEADER_VALUES = {
    "wave_ids": lambda machine: machine.erasures.wave.id_count,
    "wave_acknowledged_ids": lambda machine: machine.erasures.wave.acknowledged_id_count,
    "wave_erasures": lambda machine: machine.erasures.wave.unretrained_erasure_count,
    "untrained_shards": lambda machine: len(machine.erasures.untrained_shards),
    "slow_nodes": lambda machine: len(machine.trainers.slow_node_names),
    "speculative_jobs": lambda machine: len(machine.trainers.speculative_shards),
    "prefetch": lambda machine: machine.publisher.prefetch_number,
    "committed": lambda machine: machine.activation.committed_version,
    "active": lambda machine: machine.activation.active_version,
    "served": lambda machine: machine.activation.served_version,
    "min_version": lambda machine: machine.grantors.min_version,
    "enforced": lambda machine: machine.grantors.get_enforced_version(),
}


def trace_controller():
    getters, values = dict(LEADER_VALUES), {}

    def record_values(machine, now):
        for name, get_value in list(getters.items()):
            try:
                value = get_value(machine)
            except Exception as error:
                record_error(name, error)
                del getters[name]
            else:
                if values.get(name) != value:
                    values[name] = value
                    events.append((now, now, "value", name, value))

    def time_event(function):
        def handle_event(leader, event, clock):
            start_time, commands = time(), function(leader, event, clock)
            request = getattr(event, "request", event)
            name, now = type(request).__name__, time()
            add_total(f"handle:{name}", start_time)
            if name in ("ReportJobs", "FinishShardJob"):
                attempt_ids = [result.attempt_id for result in getattr(request, "results", ()) if name == "ReportJobs"]
                events.append((now, now, "results", attempt_ids if name == "ReportJobs" else [request.attempt_id]))
            elif name == "SubmitErasures" or (request is event and name not in ("Tick", "QueryReceived")):
                events.append((start_time, now, "event", name))
            if request is event:
                record_values(leader.machine, now)
            for command in commands:
                if (command_name := type(command).__name__) == "Commit":
                    key_counts = len(command.changes.state), len(command.changes.serving)
                    events.append((start_time, now, "command", command_name, *key_counts))
                elif command_name != "SendReply":
                    events.append((start_time, now, "command", command_name))
            return commands

        return handle_event

    def describe_attempt(_, shard, attempt):
        job = attempt.job
        return job.attempt_id, job.kind, job.snapshot.shard_index, attempt.trainer_id[:-17], shard.is_in_wave

    wrap_function("control.leader.term:Leader.handle_event", time_event)
    trace_span("control.nodes.attempt_index:AttemptIndex.add_attempt", "dispatch", describe_attempt)
    trace_span(
        "control.scheduling.publication:ModelPublisher._announce_group", "announce", lambda *items: (len(items[1]),)
    )
    trace_span(
        "storage.metadata.etcd_metadata:EtcdMetadataStore.compare_and_write",
        "etcd_write",
        lambda *items: (sum(len(value or b"") for value in items[2].values()),),
    )
    trace_span("control.shards:ShardTransitions.fence_shard", "fence", lambda _, shard, *__: (shard.record.index,))
    trace_span("control.shards:ShardTransitions.publish_model", "publish", lambda _, shard, *__: (shard.record.index,))


def trace_reducer():
    trace_span(
        "services.model_reads:ModelReader.read_missing_models", "read_models", lambda _, voters, *__: (len(voters),)
    )
    trace_span("services.reducer.partial_sums:PartialSums._compute_sum", "partial_sum")
    trace_span("services.reducer.partial_sums:PartialSums._add_models", "add_models", lambda *items: (len(items[2]),))
    for name in ("get_sum", "_gather_stripes", "_add_row_stripes", "_add_owner_stripes"):
        trace_span(f"services.reducer.sum_service:SumService.{name}", name.lstrip("_"))


def trace_predictor():
    values = {}

    def record_values(start_time, loader, *_):
        def record_changes():
            lease = loader._lease
            for name, value in (
                ("known", loader.get_known_version()),
                ("active", lease.active_version),
                ("applied", lease.applied_version),
                ("known_prefetch", loader.announcement.number),
                ("loaded_prefetch", loader.get_loaded_prefetch_number()),
            ):
                if values.get(name) != value:
                    values[name] = value
                    events.append((time(), time(), "value", name, value))

        record_changes()  # A listener must not raise, so this call finds a renamed attribute.
        if not hasattr(loader, "is_traced"):
            loader.is_traced = True
            loader.load_listeners.append(record_changes)
            loader.progress_listeners.append(record_changes)

    for name in ("add_version", "prefetch_models"):
        observe_calls(f"services.predictor.versions:VersionLoader.{name}", record_values)
    loader = "services.predictor.ensemble_loader:EnsembleLoader"
    trace_span(f"{loader}._finish_version", "loaded", lambda _, pending, *__: (pending.version.version,))
    trace_span(f"{loader}._prefetch_ensemble", "prefetch")
    for name in ("load_ensemble", "_derive_ensemble", "_load_whole_sum"):
        trace_span(f"services.predictor.sum_loader:SumLoader.{name}", name.lstrip("_"), lambda *items: (len(items[1]),))


def trace_gateway():
    trace_span(
        "services.gateway.routes:CoreRoutes.create_erasure",
        "erasure_request",
        lambda _, request: (request.headers.get("content-length"),),
    )


ROLE_HOOKS = {
    "trainer": trace_trainer,
    "controller": trace_controller,
    "reducer": trace_reducer,
    "predictor": trace_predictor,
    "gateway": trace_gateway,
    "store": trace_storage,
    "ledger": trace_storage,
}


def trace_roles():
    """Call this in the fork server. The hooks and the writer's thread start in each child."""

    def create_wrapper(function):
        def run_service(settings, *arguments):
            try:
                trace_common_events(settings.role)
                ROLE_HOOKS.get(settings.role, lambda: None)()
            except Exception as error:
                record_error(settings.role, error)
            name = f"{settings.node.name}.{settings.role}-{settings.process_index}.{os.getpid()}.jsonl"
            os.makedirs(os.environ["WAVE_TRACE"], exist_ok=True)
            threading.Thread(target=write_events, args=(f"{os.environ['WAVE_TRACE']}/{name}",), daemon=True).start()
            if settings.role in SAMPLED_ROLES:
                threading.Thread(target=sample_stacks, daemon=True).start()
            function(settings, *arguments)

        return run_service

    wrap_function("cluster.role_process:run_service", create_wrapper)
