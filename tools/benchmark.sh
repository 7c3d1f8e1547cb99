#!/usr/bin/env bash
# Starts a fresh synthetic cluster under the common conditions of docs/testing.md, runs `oncopool load` on it once, and stops it.
#
#   tools/benchmark.sh BINARY [LOAD_FLAG...]
#
# SITES, REGIONS and CLUSTER_FLAGS change the cluster. A network of over 400 sites has 20 in each region, and
# 100 to 5,000 patients at each site. DURING_LOAD is a command that runs beside
# the load with CLUSTER set to the cluster's directory, for example to kill a node; it starts with the first query.
# NODE_BINARY runs the nodes from another release, under the traffic and pauses of BINARY.
# RATES is a list of rates, each of which gets one load with a new seed, in order and on the same cluster.
# TEMPLATE is a directory on the file system of TMPDIR. The first run saves the cluster there before any query, and later
# runs start a copy of it without importing. They need the same sites, stored formats and vocabulary.
# Over 400 sites, it is saved before the first start, because the store would hold several gigabytes of catalogs.
set -euo pipefail
binary=$(realpath "$1")
shift
CLUSTER=$(mktemp -d)
export CLUSTER
load_flags=(--pause-share 0.01 --burst-share 0.2)
if [ -n "${NODE_BINARY:-}" ]; then
  load_flags+=(--other-release)
fi
site_count=${SITES:-400}
if ((site_count > 400)); then
  size_flags=(--regions "${REGIONS:-$((site_count / 20))}" --max-cases 5000)
else
  size_flags=(--regions "${REGIONS:-30}")
fi
# shellcheck disable=SC2206 # CLUSTER_FLAGS is a list of words.
cluster_up=("$binary" cluster up --dir "$CLUSTER" --sites "$site_count" "${size_flags[@]}" --requesters 20000
  --node-binary "$(realpath "${NODE_BINARY:-$binary}")"
  --max-region-rtt 80ms --stall-probability 0.01 --stall-duration 5s --offline-share 0.02 ${CLUSTER_FLAGS:-})
start_cluster() {
  "${cluster_up[@]}" &
  cluster_pid=$!
  trap 'kill "$cluster_pid"; wait "$cluster_pid" || true; rm -rf "$CLUSTER"' EXIT
  until [ -f "$CLUSTER/cluster.json" ]; do
    kill -0 "$cluster_pid"
    sleep 0.2
  done
}
if [ -n "${TEMPLATE:-}" ]; then
  if [ ! -e "$TEMPLATE" ]; then
    if ((site_count > 400)); then
      "${cluster_up[@]}" --create-only
    else
      start_cluster
      kill "$cluster_pid"
      wait "$cluster_pid"
    fi
    mv "$CLUSTER" "$TEMPLATE"
  fi
  # Only the files that no node modifies in place stay hard links.
  cp -alT "$TEMPLATE" "$CLUSTER"
  (cd "$TEMPLATE" && find . -type f ! -name '*.evidence' ! -name '*.sst' ! -name '*.csv' ! -path '*/catalogs/*' \
    -exec cp -p --parents --remove-destination -t "$CLUSTER" {} +)
fi
start_cluster
# Write back the generated files, so that the burst starts on an idle machine.
sync
sleep 5
if [ -n "${DURING_LOAD:-}" ]; then
  preparation_seconds=15
  load_flags+=(--start-at $((EPOCHSECONDS + preparation_seconds)))
  (sleep "$preparation_seconds" && bash -c "$DURING_LOAD") &
fi
if [ -z "${RATES:-}" ]; then
  "$binary" load --cluster "$CLUSTER" "${load_flags[@]}" "$@"
fi
for rate in ${RATES:-}; do
  "$binary" load --cluster "$CLUSTER" "${load_flags[@]}" --rate "$rate" --seed "$rate" "$@"
done
