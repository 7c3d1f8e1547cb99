#!/usr/bin/env bash
# Starts a fresh synthetic cluster under peak conditions, runs `oncopool load` on it once, and stops it.
#
#   tools/benchmark.sh BINARY [LOAD_FLAG...]
#
# SITES, REGIONS and CLUSTER_FLAGS change the cluster. DURING_LOAD is a command that runs beside
# the load with CLUSTER set to the cluster's directory, for example to kill a node.
set -euo pipefail
binary=$(realpath "$1")
shift
CLUSTER=$(mktemp -d)
export CLUSTER
# shellcheck disable=SC2086 # CLUSTER_FLAGS is a list of words.
"$binary" cluster up --dir "$CLUSTER" --sites "${SITES:-400}" --regions "${REGIONS:-30}" \
  --max-region-rtt 80ms --stall-probability 0.01 --stall-duration 5s --offline-share 0.02 ${CLUSTER_FLAGS:-} &
cluster_pid=$!
trap 'kill "$cluster_pid"; wait "$cluster_pid" || true; rm -rf "$CLUSTER"' EXIT
until [ -f "$CLUSTER/cluster.json" ]; do
  kill -0 "$cluster_pid"
  sleep 0.2
done
# Write back the generated files, so that the burst starts on an idle machine.
sync
sleep 5
if [ -n "${DURING_LOAD:-}" ]; then
  bash -c "$DURING_LOAD" &
fi
"$binary" load --cluster "$CLUSTER" "$@"
