#!/usr/bin/env bash
# Prints what a machine of a test fleet did in each second, so that a stall can be put down to its
# host, its disk or its network.
set -euo pipefail

if (($# != 3)); then
  echo "usage: $0 INTERFACE DISK SECONDS" >&2
  exit 2
fi
interface=$1 disk=$2 seconds=$3

counters() {
  awk '/^cpu / { printf "%.0f %.0f ", 10 * ($2 + $3 + $4 + $7 + $8), 10 * $9 }' /proc/stat
  awk '{ printf "%s %s %s %s %s %s ", $1, $3, $4, $5, $7, $8 }' "/sys/block/$disk/stat"
  cat "/sys/class/net/$interface/statistics/"{rx_packets,tx_packets,tx_dropped} | tr '\n' ' '
  awk '/^Tcp: [0-9]/ { printf "%s ", $13 } /^Udp: [0-9]/ { print $6 + $7 }' /proc/net/snmp
}

echo time busy_ms steal_ms reads read_sectors read_ms writes write_sectors write_ms \
  packets_in packets_out packets_dropped retransmits datagrams_dropped
read -ra before < <(counters)
for ((second = 0; second < seconds; second++)); do
  sleep 1
  read -ra now < <(counters)
  line=$EPOCHSECONDS
  for i in "${!now[@]}"; do line+=" $((now[i] - before[i]))"; done
  echo "$line"
  before=("${now[@]}")
done
