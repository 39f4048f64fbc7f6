#!/usr/bin/env bash
# Runs a fleet of small nodes in three zones on this machine, under a light checked load. It is
# upgraded zone by zone from the previous release, loses a zone and gets it back, rebuilds a wiped
# node and removes a dead one. Traffic is counted on loopback, so give it a network namespace.
set -euo pipefail

if (($# < 3)); then
  echo "usage: $0 NODES LOAD_SECONDS NEW_FOLDER [KEY=VALUE]..." >&2
  exit 2
fi
nodes=$1 seconds=$2 folder=$3
settings=(listen=127.0.0.1 shards=2 cache=16MiB index=64MiB "${@:4}")
new=$(dirname "$(dirname "$(readlink -f "$0")")")
old=$("$new/compat/build-previous-release")
port=${PORT:-7400}
seeds=127.0.0.1:$port,127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))
export STEADYTAIL_NODE_JVM="-Xmx128m -Xmn16m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:CICompilerCount=1"
# A JVM sizes its pools by the cores that it sees, and 300 of them would use up the process ids.
STEADYTAIL_NODE_JVM+=" -XX:ActiveProcessorCount=2"
pids=()

mkdir "$folder"
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null' EXIT

say() { echo "$(date +%T) $*"; }
tool() { "$new/bin/steadytail" "$@" --seeds "$seeds"; }
zone() { seq "$1" 3 $((nodes - 1)); }

start() {
  local build=$1 i
  for i in "${@:2}"; do
    printf '%s\n' "name=n$i" "zone=z$((i % 3))" "port=$((port + i))" "http-port=$((port + nodes + i))" \
      "seeds=$seeds" "data=n$i" "${settings[@]}" >"$folder/n$i.conf"
    "$build/bin/steadytail" server --config "$folder/n$i.conf" >>"$folder/n$i.log" 2>&1 &
    pids[i]=$!
    sleep 0.2 # Nodes that all start at once would take the cores from those that serve.
  done
}

stop() {
  local signal=$1 i
  for i in "${@:2}"; do kill "-$signal" "${pids[i]}"; done
  for i in "${@:2}"; do wait "${pids[i]}" || true; done
} 2>/dev/null

# Repeats a command until it succeeds, and says how long the step has taken.
await() {
  local what=$1
  until "${@:2}" >"$folder/last.txt" 2>&1; do
    if ((SECONDS > 300)); then
      say "$what: not done after $SECONDS s"
      cat "$folder/last.txt"
      exit 1
    fi
    sleep 1
  done
  say "$what: $SECONDS s"
  SECONDS=0
}

healthy() { await "$1, until healthy" tool status --check; }

counters() {
  local pid
  for pid in "${pids[@]}"; do cat "/proc/$pid/stat"; done |
    awk '{ ticks += $14 + $15; pages += $24 } END { printf "%d %d ", ticks, pages }'
  awk '$1 == "lo:" { print $2, $3 }' /proc/net/dev
}

idle() {
  say "$({ counters && sleep 20 && counters; } | awk -v n="${#pids[@]}" '
    NR == 1 { split($0, before) }
    NR == 2 {
      printf "an idle node: %.3f cores, %d MiB, and sends %d bytes in %d packets a second",
        ($1 - before[1]) / 2000 / n, $2 / 256 / n, ($3 - before[3]) / 20 / n, ($4 - before[4]) / 20 / n
    }')"
}

start "$old" $(seq 0 $((nodes - 1)))
SECONDS=0
"$old/bin/steadytail" init --wait 120 --seeds "$(seq -s, -f '127.0.0.1:%.0f' "$port" $((port + nodes - 1)))" ||
  say "init failed, though it may have created the cluster"
healthy "created"

STEADYTAIL_JAVA_OPTS=-Xmx1g "$new/bin/steadytail" bench load --seeds "$seeds" --keys 30000 --preload --read-back \
  --rate 1000 --clients 4 --own-threads --threads 1 --seconds "$seconds" --probe-dir "$folder" \
  --json "$folder/load.json" >"$folder/load.txt" 2>&1 &
load=$!
await "filled" grep -q '^ *0 ' "$folder/load.txt"

for z in 0 1 2; do
  await "zone $z may stop" tool node safe-to-stop --zone "z$z"
  stop TERM $(zone $z)
  start "$new" $(zone $z)
  healthy "zone $z upgraded"
done
tool upgrade finish

stop KILL $(zone 0)
say "zone 0 killed"
sleep 30
SECONDS=0
start "$new" $(zone 0)
healthy "zone 0 started"

stop KILL 4
rm -r "$folder/n4"
start "$new" 4
healthy "a node wiped"

stop KILL 5
unset 'pids[5]'
tool node remove n5 >"$folder/remove.txt"
healthy "a node killed and removed"

if ! kill -0 $load || [[ -f $folder/load.json ]]; then
  say "the load ended before the last step: give it more than $seconds s"
  exit 1
fi
verdict=0
wait $load || verdict=$?
cat "$folder/load.txt"
idle
tool status --json >"$folder/status.json"
exit $verdict
