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
# The best settings in journal/transport-alternatives.md. A later flag overrides an earlier one.
write_interval=10ms
if [ "$kind" = grpc ]; then
  write_interval=20ms
fi
export CLUSTER_FLAGS="--node-binary $root/bin/alternatives --coordinator-procs 1 ${CLUSTER_FLAGS:-}"
export ALTERNATIVE="-kind $kind -write-interval $write_interval ${TUNING:-}" ONCOPOOL="$root/bin/oncopool"
go build -C "$root" -o "$ONCOPOOL" ./cmd/oncopool
go build -C "$root/benchmarks/alternatives" -o "$root/bin/alternatives" .
exec "$root/tools/benchmark.sh" "$ONCOPOOL" --rate "$rate" "$@"
