"""Draws a wave as SVG: the voters above, and the queue and the wave's progress below, on one time axis."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from html import escape

from expunge.config import ErasureConfig
from expunge.planning.simulation import Timeline

WIDTH, HEIGHT = 880, 540
LEFT, RIGHT = 72, 850
PANEL_HEIGHT = 180
MAX_TICK_COUNT = 8
TEXT_COLOR, GRID_COLOR = "#333333", "#e2e2e2"
BLUE, ORANGE, GREEN, GRAY = "#0072b2", "#d55e00", "#009e73", "#777777"


@dataclass(frozen=True)
class Panel:
    top: int
    start_seconds: float
    end_seconds: float
    max_value: float

    def get_x(self, seconds: float) -> float:
        return LEFT + (RIGHT - LEFT) * (seconds - self.start_seconds) / (self.end_seconds - self.start_seconds)

    def get_y(self, value: float) -> float:
        return self.top + PANEL_HEIGHT * (1 - value / self.max_value)


def draw_wave(timeline: Timeline, title: str, shard_count: int, erasure: ErasureConfig) -> str:
    """`shard_count` is the number of non-empty shards."""
    seconds = timeline.seconds
    floor_count, deadline_seconds = erasure.min_voting_share * shard_count, erasure.deadline_seconds
    request_count = max(1, *timeline.acknowledged_requests, *timeline.queued_erasures)
    upper = Panel(70, seconds[0], seconds[-1], shard_count * 1.04)
    lower = Panel(305, seconds[0], seconds[-1], request_count * 1.04)
    elements = [
        f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>',
        _draw_text(LEFT, 26, title, attributes='font-size="16" font-weight="bold"'),
        *_draw_axes(upper, {round(shard_count * quarter / 4) for quarter in range(5)}),
        *_draw_axes(lower, _list_ticks(0, lower.max_value)),
        _draw_line([(LEFT, upper.get_y(floor_count)), (RIGHT, upper.get_y(floor_count))], GRAY, is_dashed=True),
        _draw_text(RIGHT, upper.get_y(floor_count) + 15, "floor", GRAY, 'text-anchor="end"'),
        *_draw_series(upper, seconds, [("Voting shards", timeline.voters, BLUE)]),
        *_draw_series(
            lower,
            seconds,
            [
                ("Queued requests", timeline.queued_erasures, ORANGE),
                ("Acknowledged", timeline.acknowledged_requests, BLUE),
                ("Retrained", timeline.retrained_requests, GREEN),
            ],
        ),
        _draw_text(
            (LEFT + RIGHT) / 2, HEIGHT - 12, "Seconds from the first request", attributes='text-anchor="middle"'
        ),
    ]
    if deadline_seconds < seconds[-1]:
        x = upper.get_x(deadline_seconds)
        for panel in (upper, lower):
            elements.append(_draw_line([(x, panel.top), (x, panel.top + PANEL_HEIGHT)], GRAY, is_dashed=True))
        elements.append(_draw_text(x + 5, upper.top + 24, "deadline", GRAY))
    return (
        f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" viewBox="0 0 {WIDTH} {HEIGHT}"'
        f' font-family="sans-serif" font-size="13" role="img">\n<title>{escape(title)}</title>\n'
        + "\n".join(elements)
        + "\n</svg>\n"
    )


def _list_ticks(start: float, end: float) -> list[float]:
    """Return the multiples of 1, 2 or 5 times a power of ten that lie from `start` to `end`."""
    min_step = (end - start) / MAX_TICK_COUNT
    magnitude = 10.0 ** math.floor(math.log10(min_step))
    step = next(factor * magnitude for factor in (1, 2, 5, 10) if factor * magnitude >= min_step)
    return [index * step for index in range(math.ceil(start / step), math.floor(end / step) + 1)]


def _draw_axes(panel: Panel, values: Iterable[float]) -> list[str]:
    elements = []
    for value in values:
        y = panel.get_y(value)
        elements.append(_draw_line([(LEFT, y), (RIGHT, y)], GRID_COLOR, width=1))
        elements.append(_draw_text(LEFT - 8, y + 4, f"{value:,.8g}", attributes='text-anchor="end"'))
    for seconds in _list_ticks(panel.start_seconds, panel.end_seconds):
        y = panel.top + PANEL_HEIGHT + 17
        elements.append(_draw_text(panel.get_x(seconds), y, f"{seconds:,.8g}", attributes='text-anchor="middle"'))
    return elements


def _draw_series(
    panel: Panel, seconds: Sequence[float], series: Iterable[tuple[str, Sequence[int | None], str]]
) -> list[str]:
    elements = []
    for index, (label, values, color) in enumerate(series):
        samples = [(time, value) for time, value in zip(seconds, values, strict=True) if value is not None]
        # A sample between two equal ones adds nothing to the line.
        points = [
            (panel.get_x(time), panel.get_y(value))
            for row, (time, value) in enumerate(samples)
            if row in (0, len(samples) - 1) or not samples[row - 1][1] == value == samples[row + 1][1]
        ]
        x, y = LEFT + 170 * index, panel.top - 14
        elements += [_draw_line(points, color), _draw_line([(x, y), (x + 18, y)], color)]
        elements.append(_draw_text(x + 24, y + 4, label))
    return elements


def _draw_line(points: Iterable[tuple[float, float]], color: str, width: float = 2, is_dashed: bool = False) -> str:
    coordinates = " ".join(f"{x:.1f},{y:.1f}" for x, y in points)
    style = 'stroke-width="1" stroke-dasharray="5 4"' if is_dashed else f'stroke-width="{width}"'
    return f'<polyline points="{coordinates}" fill="none" stroke="{color}" stroke-linejoin="round" {style}/>'


def _draw_text(x: float, y: float, text: str, color: str = TEXT_COLOR, attributes: str = "") -> str:
    return f'<text x="{x:.1f}" y="{y:.1f}" fill="{color}" {attributes}>{escape(text)}</text>'
