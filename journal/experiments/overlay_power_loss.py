"""Cut the power of an ext4 file system at random times while a store purges, and check what it had confirmed.

It needs root. Run it from the repository root: python -m journal.experiments.overlay_power_loss [ROUND_COUNT]
"""

import asyncio
import contextlib
import random
import subprocess
import sys
import tempfile
from pathlib import Path

from faults import namespaces
from tests.services.store.test_overlays import Disk


async def purge_forever(disk: Disk, rows: list[int], confirmed: dict[str, int]) -> None:
    with contextlib.suppress(Exception):
        for number in range(1, len(rows)):
            await disk.write_version(number, number - 1, *rows[:number])
            confirmed["written"] = number
            await disk.delete_versions(number - 1)
            confirmed["purged"] = number


async def run_round(directory: Path, seed: int) -> int:
    generator, confirmed = random.Random(seed), {"written": 0, "purged": 0}
    disk, rows = Disk(directory / str(seed)), generator.sample(range(6000), 200)
    subprocess.run(["sync", "-f", directory], check=True)
    purging = asyncio.create_task(purge_forever(disk, rows, confirmed))
    await asyncio.sleep(generator.uniform(0.02, 0.3))
    # A confirmation counts only if it precedes the power loss.
    written, purged = confirmed.values()
    await asyncio.to_thread(namespaces.discard_unsynced_writes, "disk", directory)
    purging.cancel()
    assert not any(map(disk.holds_row, rows[:purged])), f"an erased record has returned: {seed=}"
    sizes = disk.restart()
    readable = [number for number in disk.versions if number >= written and disk.get_reference(number).key in sizes]
    assert readable and all(map(disk.is_readable, readable)), f"a confirmed version is lost: {seed=}"
    await disk.delete_versions(*(number for number in disk.versions if number != readable[0]))
    assert disk.is_readable(readable[0]) and not any(map(disk.holds_row, rows[: readable[0]])), f"{seed=}"
    disk.files.close()
    return purged


if not namespaces.enter_private_namespaces():
    raise SystemExit("this machine does not permit the namespaces")
subprocess.run(["mount", "-t", "tmpfs", "none", "/run"], check=True)
mount_directory = Path(tempfile.mkdtemp(dir="/run"))
namespaces.create_disk("disk", mount_directory)
counts = [asyncio.run(run_round(mount_directory, seed)) for seed in range(int(sys.argv[1]) if sys.argv[1:] else 100)]
print(f"{len(counts)} power losses after {sum(counts)} purges: no record was lost, and none returned")
