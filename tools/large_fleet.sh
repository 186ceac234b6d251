#!/usr/bin/env bash
# Runs one host's share of all 10,000 checkouts, as in journal/where-the-time-goes.md.
#
#     tools/large_fleet.sh NAME --endpoint URL --hosts 30 --host-index N --folder DIR --out DIR [--mirror]
#
# Start the store and six fronts first: see "Fronts" in src/bucketlog_lab/store/README.md. NAME must be new.
# A new store takes five minutes and 19 GB of the first host's disk to seed. Then run `bench report` on the --out folders.
set -euo pipefail

name=${1:?usage: tools/large_fleet.sh NAME [OPTION...]}

bucketlog-lab bench large-fleet --run "$name" --share 1 --large-records --records 60000000 --lose-machines \
    --lead-in-s 35 --seconds 135 --keep-s 60 --seed 7104 --timeline "${@:2}"
