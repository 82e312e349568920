"""Runs `benchmarks/steady_erasures.py` of the current directory until the last acknowledgment. Prints the stages."""

import contextlib
import sys

sys.path.insert(0, "")

from benchmarks import steady_erasures as benchmark

send_erasures = benchmark.send_erasures


async def measure_erasures(gateway, user_ids, send_seconds):
    first_scrapes = await benchmark.scrape_gateways(gateway)
    traces = await send_erasures(gateway, user_ids, send_seconds)
    stages = benchmark.summarize_stages(first_scrapes, await benchmark.scrape_gateways(gateway))
    summary = benchmark.summarize_seconds([trace.get_seconds("acknowledged") for trace in traces])
    print(stages, f"\nacknowledged: p50={summary['p50_ms']:.0f} p99={summary['p99_ms']:.0f}", flush=True)
    raise StopAsyncIteration


benchmark.send_erasures = measure_erasures
with contextlib.suppress(ExceptionGroup):
    benchmark.main()
