#!/usr/bin/env bash
# Runs tools/benchmark.sh once on a cluster whose sites are asked over another transport. Linux only.
#
#   benchmarks/alternatives/benchmark.sh grpc|nats RATE [LOAD_FLAG...]
#
# TUNING holds the flags of parseTuning in main.go. SITES, REGIONS and CLUSTER_FLAGS change the cluster.
set -euo pipefail
usage='usage: benchmark.sh grpc|nats RATE [LOAD_FLAG...]'
kind=${1:?$usage}
rate=${2:?$usage}
shift 2
root=$(realpath "$(dirname "$0")/../..")
export ALTERNATIVE="-kind $kind ${TUNING:-}" ONCOPOOL="$root/bin/oncopool"
go build -C "$root" -o "$ONCOPOOL" ./cmd/oncopool
go build -C "$root/benchmarks/alternatives" -o "$root/bin/alternatives" .
CLUSTER_FLAGS="--node-binary $root/bin/alternatives ${CLUSTER_FLAGS:-}" exec "$root/tools/benchmark.sh" "$ONCOPOOL" --rate "$rate" "$@"
