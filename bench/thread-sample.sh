#!/usr/bin/env bash
# Prints where a process's threads spent each second: in their own code, in the kernel, or waiting
# for a core. The rest they slept. Threads whose names differ only in digits are added up.
set -euo pipefail

if (($# != 2)); then
  echo "usage: $0 PID SECONDS" >&2
  exit 2
fi
pid=$1 seconds=$2

echo time threads count user_ms kernel_ms wait_ms
for ((second = 0; second <= seconds; second++)); do
  [[ -d /proc/$pid ]] || break
  grep -sH '' /proc/"$pid"/task/*/{stat,schedstat} || true # A thread may have ended.
  echo "end $EPOCHSECONDS"
  sleep 1
done | awk -W interactive '
  $1 == "end" {
    for (thread in name) {
      group = name[thread]
      count[group]++
      for (i = 1; i <= 3; i++) {
        spent[group, i] += now[thread, i] - before[thread, i]
        before[thread, i] = now[thread, i]
      }
    }
    if (started) for (group in count) printf "%s %s %d %d %d %d\n", $2, group, count[group], spent[group, 1], spent[group, 2], spent[group, 3]
    started = 1
    delete name; delete count; delete spent
    next
  }
  { split($1, path, "/"); thread = path[5] }
  $1 ~ /schedstat:/ { now[thread, 3] = $2 / 1e6; next }
  {
    group = $0; sub(/^[^(]*\(/, "", group); sub(/\) [^)]*$/, "", group); gsub(/[0-9#]/, "", group); gsub(/ /, "_", group)
    name[thread] = group
    sub(/^.*\) /, "")
    now[thread, 1] = 10 * $12; now[thread, 2] = 10 * $13
  }' 2>/dev/null
