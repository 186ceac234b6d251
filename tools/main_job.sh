#!/usr/bin/env bash
# Runs the main job at full size, and prints the tables of journal/where-the-time-goes.md.
#
#     tools/main_job.sh NAME [OPTION...]
#
# NAME must be new, and the options go to each `bucketlog-lab bench`. With --folder, the store is seeded only once.
# On several hosts, give each the same line with its own --host-index, and then run `bench report` on their --out folders.
set -euo pipefail

name=${1:?usage: tools/main_job.sh NAME [OPTION...]}
options=(--timeline --records 40000000 --seed 1 "${@:2}")

bucketlog-lab bench everyday --run "$name-everyday" "${options[@]}"
bucketlog-lab bench burst --run "$name-burst" "${options[@]}"
bucketlog-lab bench burst --run "$name-burst-near" --all-near "${options[@]}"
bucketlog-lab bench sustained --run "$name-sustained-near" --seconds 20 --all-near "${options[@]}"
bucketlog-lab bench sustained --run "$name-sustained" --seconds 20 "${options[@]}"
