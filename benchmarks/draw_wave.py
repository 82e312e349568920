"""Draw a wave that `wave_recovery.py --timeline` recorded, as SVG on standard output."""

import argparse
from pathlib import Path

import msgspec

from expunge.config import ErasureConfig
from expunge.planning.chart import draw_wave
from expunge.planning.simulation import Timeline


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("timeline", type=Path)
    parser.add_argument("--shape", default="uniform")
    parser.add_argument("--title", default="Measured wave")
    parser.add_argument("--deadline-seconds", type=float, default=900)
    arguments = parser.parse_args()
    timeline = msgspec.json.decode(arguments.timeline.read_bytes(), type=dict[str, Timeline])[arguments.shape]
    shard_count = max(voter_count or 0 for voter_count in timeline.voters)
    print(draw_wave(timeline, arguments.title, shard_count, ErasureConfig(arguments.deadline_seconds)), end="")


if __name__ == "__main__":
    main()
