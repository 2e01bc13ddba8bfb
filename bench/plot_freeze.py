"""Draws freeze time against skew, for freeze_table.py."""

import math

from harness.cluster import Json

SERIES = {
    "local_seconds": ("Own disk only, no redundancy", 'stroke="#c0392b"'),
    "seconds": ("Floe", 'stroke="#1f6fb2"'),
    "roofline_seconds": ("Roofline", 'stroke="#555" stroke-dasharray="4"'),
}


def get_x(writer_count: float) -> float:
    return round(60 + 60 * math.log2(writer_count), 1)


def get_y(seconds: float) -> float:
    return round(300 - 100 * math.log10(seconds), 1)


def draw_text(x: float, y: float, text: object, anchor: str = "middle") -> str:
    return f'<text x="{x}" y="{y}" text-anchor="{anchor}">{text}</text>'


def draw_plot(runs: list[Json]) -> str:
    """Returns an SVG of the slowest of the `runs` of freeze.py with each number of writers."""
    ordered_runs = sorted(runs, key=lambda run: (run["writer_count"], run["seconds"]))
    worst_runs = {run["writer_count"]: run for run in ordered_runs}
    lines = [
        '<svg xmlns="http://www.w3.org/2000/svg" width="580" height="350" font-family="sans-serif" font-size="13">',
        '<rect width="580" height="350" fill="white"/>',
    ]
    for seconds in (1, 3, 10, 30, 100, 300):
        lines.append(f'<path d="M60 {get_y(seconds)}H540" stroke="#ddd"/>')
        lines.append(draw_text(52, get_y(seconds) + 4, f"{seconds} s", "end"))
    lines += [draw_text(get_x(writer_count), 320, writer_count) for writer_count in worst_runs]
    lines.append(draw_text(300, 340, "Nodes that hold the dirty pages"))
    for index, (key, (label, style)) in enumerate(SERIES.items()):
        points = " ".join(f"{get_x(count)},{get_y(run[key])}" for count, run in worst_runs.items())
        lines.append(f'<path d="M{points} M310 {20 + 20 * index}h30" fill="none" stroke-width="2" {style}/>')
        lines.append(draw_text(348, 24 + 20 * index, label, "start"))
    return "\n".join([*lines, "</svg>", ""])
