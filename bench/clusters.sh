# Sourced by the scripts beside it. It moves them to a network namespace of their own, which needs root.
if [[ -z ${IN_OWN_NETWORK:-} ]]; then
  IN_OWN_NETWORK=1 exec unshare --net "$0" "$@"
fi
ip link set lo up
steadytail=${STEADYTAIL:-$(dirname "$(readlink -f "$0")")/../bin/steadytail}
PORT=7400

stop_all() {
  # shellcheck disable=SC2046 # One word for each process.
  { kill -9 $(jobs -p) && wait; } 2>/dev/null || true
}
trap stop_all EXIT

# "cores I N" prints the Ith of N equal shares of the cores that the script may use.
cores() {
  python3 -c "import os
all = sorted(os.sched_getaffinity(0))
print(*all[len(all) * $1 // $2:][:max(1, len(all) // $2)], sep=',')"
}

# Starts three nodes. It takes the cluster's name, its address, the first node's share of the cores
# as "cores" does, and what to put before each command.
found() {
  local seeds node
  seeds=$(seq -s, -f "$2:%g" "$PORT" $((PORT + 2)))
  for node in 0 1 2; do
    printf '%s\n' "name = $1-$node" "data = $1-$node" "cluster = $1" "seeds = $seeds" "listen = $2" \
      "port = $((PORT + node))" "http-port = $((PORT + 300 + node))" "allow-insecure = yes" \
      "shards = ${SHARDS:-4}" "cache = ${CACHE:-256MiB}" >"$1-$node.conf"
    "${@:5}" taskset -c "$(cores $(($3 + node)) "$4")" "$steadytail" server --config "$1-$node.conf" >"$1-$node.log" 2>&1 &
  done
  "${@:5}" "$steadytail" init --seeds "$seeds" --partitions "${PARTITIONS:-2048}" >"$1.log"
}
