#!/usr/bin/env bash
# Runs one node of a test fleet in the foreground, without TLS, so only for a private network.
# CLUSTER names the cluster, which matters if two fleets share that network.
set -euo pipefail

if (($# < 6)); then
  echo "usage: $0 NAME ZONE HOST PORT SEEDS FOLDER [KEY=VALUE]..." >&2
  exit 2
fi
name=$1 zone=$2 host=$3 port=$4 seeds=$5 folder=$6
shift 6

mkdir -p "$folder"
printf '%s\n' "name=$name" "zone=$zone" "advertise=$host" "port=$port" "seeds=$seeds" "data=$name" \
  "cluster=${CLUSTER:-fleet}" listen=0.0.0.0 allow-insecure=yes "$@" >"$folder/$name.conf"
echo $$ >"$folder/$name.pid"
exec "$(dirname "$0")/../bin/steadytail" server --config "$folder/$name.conf"
