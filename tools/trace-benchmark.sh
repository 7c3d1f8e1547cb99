#!/usr/bin/env bash
# Runs tools/benchmark.sh with the trace of queries, and prints where the time went after the load's report.
#
#   tools/trace-benchmark.sh BINARY SECONDS [LOAD_FLAG...]
#
# The variables of tools/benchmark.sh apply, except DURING_LOAD and RATES. ONCOPOOL_TRACE_DIRECTORY, if set, must be empty, and keeps the files.
set -euo pipefail
tools_directory=$(dirname "$(realpath "$0")")
binary=$1 duration_seconds=$2
shift 2
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
go build -C "$tools_directory" -o "$work_directory/querytrace" ./querytrace
export ONCOPOOL_TRACE_DIRECTORY=${ONCOPOOL_TRACE_DIRECTORY:-$work_directory}
mkdir -p "$ONCOPOOL_TRACE_DIRECTORY"
# The sample starts up to a second after the first query, and must end before the check of the answers.
DURING_LOAD="'$work_directory/querytrace' sample \"\$CLUSTER\" $((duration_seconds - 1))s" \
  "$tools_directory/benchmark.sh" "$binary" --duration "${duration_seconds}s" "$@"
echo
"$work_directory/querytrace" summarize "$ONCOPOOL_TRACE_DIRECTORY"/*.jsonl
