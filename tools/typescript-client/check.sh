#!/usr/bin/env bash
# Generates a TypeScript client from a running local cluster's OpenAPI
# description, type-checks check.ts against it and runs it. Needs Node.js 20 and npm.
set -euo pipefail
manifest=$(realpath "${1:?usage: check.sh CLUSTER_DIR}/cluster.json")
build_directory=$(mktemp -d)
trap 'rm -rf "$build_directory"' EXIT
cp "$(dirname "$0")"/{package.json,check.ts} "$build_directory"
cd "$build_directory"

api_url=$(node -p 'require(process.argv[1]).nodes.find((node) => node.api_url).api_url' "$manifest")
npm install --ignore-scripts --no-audit --no-fund --loglevel error
npx openapi-typescript "$api_url/openapi.json" --output schema.d.ts
npx tsc --strict --skipLibCheck --target es2022 --module nodenext check.ts
node check.js "$manifest"
