#!/usr/bin/env bash
# Provisions one node of a test network and runs it in the foreground. Existing state is kept.
# lirra and lirra-audit must be in PATH. See docs/audit.md.
set -euo pipefail
if (($# < 3 || $# > 4)); then
  echo "usage: AUDIT_SEED=SECRET $0 HOSTS_FILE directory|gateway|relay|sender DATA_DIRECTORY [INDEX]" >&2
  exit 2
fi
index=${4:-0}
output=$(lirra-audit provision --hosts "$1" --role "$2" --index "$index" --data-dir "$3/$2-$index" \
  --seed "${AUDIT_SEED:?set it to the same secret on every machine}")
mapfile -t arguments <<<"$output"
exec lirra "${arguments[@]}"
