#!/usr/bin/env bash
# Checks that pooling and answers are bit-identical on amd64 without and with FMA, and on arm64,
# and that both verifiers reproduce the generated answers of every method version and reject altered ones.
# The arm64 run needs qemu-aarch64 (Debian package qemu-user) and is skipped, with a message, without it.
# So is the recomputation by tools/verify_answer.py without Python 3.10 or later.
set -euo pipefail
cd "$(dirname "$0")/.."

packages=(./internal/method/{frozen/...,answer,decision,hazard})
tests='Frozen|TestSavedRecordsStayReadable'

work_directory=$(mktemp -d)
trap 'wait; rm -rf "$work_directory"' EXIT
oncopool=$work_directory/oncopool documents=$work_directory/native

# Emulation is the slowest part, so it runs beside the other checks.
if command -v qemu-aarch64 >/dev/null; then
  GOARCH=arm64 go build -o "$oncopool-arm64" ./cmd/oncopool
  { qemu-aarch64 "$oncopool-arm64" evaluate --write-documents "$work_directory/arm64" && touch "$work_directory/arm64-written"; } &
  { GOARCH=arm64 go test -count=1 -exec qemu-aarch64 -run "$tests" "${packages[@]}" | sed "s/^/arm64: /" && touch "$work_directory/arm64-passed"; } &
else
  echo "SKIPPED arm64: qemu-aarch64 is not installed"
fi

for target in "GOARCH=amd64 GOAMD64=v3" "GOARCH=arm64 GOARM64=v8.0"; do
  # shellcheck disable=SC2086 # $target is two assignments.
  assembly=$(env $target go build -gcflags=-S "${packages[@]}" 2>&1)
  grep -q SQRT <<<"$assembly" || { echo "$target: the compiler printed no assembly" >&2; exit 1; }
  if grep -E '[[:space:]]V?FN?M(ADD|SUB)' <<<"$assembly"; then
    echo "$target: fused multiply-add in the lines above; wrap each product in float64()" >&2
    exit 1
  fi
  echo "$target: no fused multiply-add"
done

for level in v1 v3; do
  if [[ $(go env GOHOSTARCH) != amd64 ]] || { [[ $level == v3 ]] && ! grep -qw avx2 /proc/cpuinfo; }; then
    echo "SKIPPED GOAMD64=$level: this processor cannot run it"
    continue
  fi
  echo "GOAMD64=$level"
  GOAMD64=$level go test -count=1 -run "$tests" "${packages[@]}"
done

go build -o "$oncopool" ./cmd/oncopool
"$oncopool" evaluate --write-documents "$documents"

answers=("$documents"/*.answer.json)
printf '%s\n' "${answers[@]%.answer.json}" | xargs -P "$(nproc)" -I {} "$oncopool" verify --answer {}.answer.json --packets {}.packets.json >/dev/null
echo "oncopool verify reproduced ${#answers[@]} answers"

if python3 -c 'import sys; sys.exit(sys.version_info < (3, 10))' 2>/dev/null; then
  python3 -B tools/verify_answer.py "$documents"
  python3 -B tools/check_tampering.py "$oncopool" "$documents"
else
  echo "SKIPPED tools/verify_answer.py: Python 3.10 or later is not installed"
fi

if command -v qemu-aarch64 >/dev/null; then
  wait # Files record success, because bash can discard the status of a finished job.
  ls "$work_directory"/arm64-{written,passed} >/dev/null
  diff -rq "$documents" "$work_directory/arm64"
  echo "the arm64 build writes the same documents as the native one"
fi
