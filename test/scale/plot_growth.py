#!/usr/bin/env python3
"""Plots each column of the first Markdown table after "## Growth" against the object count.

Usage: plot_growth.py journal/scale.md journal/scale-growth.svg
"""

import itertools
import pathlib
import sys

import matplotlib.pyplot as plt


def read_table(path):
    lines = pathlib.Path(path).read_text().split("## Growth")[1].splitlines()
    lines = itertools.dropwhile(lambda line: not line.startswith("|"), lines)
    table = itertools.takewhile(lambda line: line.startswith("|"), lines)
    header, _, *rows = ([cell.strip() for cell in line.strip("|").split("|")] for line in table)
    return header, [[float(cell.replace(",", "")) for cell in row] for row in rows]


def main(input_path, output_path):
    header, rows = read_table(input_path)
    object_counts, *columns = zip(*rows)
    plt.rcParams["svg.fonttype"] = "none"
    figure, panels = plt.subplots(2, (len(columns) + 1) // 2, figsize=(11, 5), layout="constrained")
    for panel, title, values in zip(panels.flat, header[1:], columns):
        panel.semilogx(object_counts, values, marker="o")
        panel.set(title=title, ylim=(0, 1.15 * max(values)))
        panel.set_xticks(object_counts, [f"{count:g}" for count in object_counts])
        panel.minorticks_off()
    figure.supxlabel(header[0])
    figure.savefig(output_path, metadata={"Date": None})


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*sys.argv[1:])
