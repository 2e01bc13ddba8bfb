#!/usr/bin/python3
"""Reads the lines of `freeze.py --output` from stdin, and prints an SVG of the worst times against the skew."""

import json
import math
import sys

SERIES = {
    "local_seconds": ("Own disk only, no redundancy", 'stroke="#c0392b"'),
    "seconds": ("Floe", 'stroke="#1f6fb2"'),
    "roofline_seconds": ("Roofline", 'stroke="#555" stroke-dasharray="4"'),
}


def get_x(writer_count: float) -> float:
    return round(60 + 60 * math.log2(writer_count), 1)


def get_y(seconds: float) -> float:
    return round(300 - 100 * math.log10(seconds), 1)


def print_text(x: float, y: float, text: object, anchor: str = "middle") -> None:
    print(f'<text x="{x}" y="{y}" text-anchor="{anchor}">{text}</text>')


def main() -> None:
    runs = sorted((json.loads(line) for line in sys.stdin), key=lambda run: float(run["seconds"]))
    worst_runs = dict(sorted({run["writer_count"]: run for run in runs}.items()))
    print('<svg xmlns="http://www.w3.org/2000/svg" width="580" height="350" font-family="sans-serif" font-size="13">')
    print('<rect width="580" height="350" fill="white"/>')
    for seconds in (1, 3, 10, 30, 100, 300):
        print(f'<path d="M60 {get_y(seconds)}H540" stroke="#ddd"/>')
        print_text(52, get_y(seconds) + 4, f"{seconds} s", "end")
    for writer_count in worst_runs:
        print_text(get_x(writer_count), 320, writer_count)
    print_text(300, 340, "Nodes that hold the dirty pages")
    for index, (key, (label, style)) in enumerate(SERIES.items()):
        points = " ".join(f"{get_x(count)},{get_y(run[key])}" for count, run in worst_runs.items())
        print(f'<path d="M{points} M310 {20 + 20 * index}h30" fill="none" stroke-width="2" {style}/>')
        print_text(348, 24 + 20 * index, label, "start")
    print("</svg>")


if __name__ == "__main__":
    main()
