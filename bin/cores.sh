# Sourced by scripts that share out the machine. Lists the cores that they may use in `cores`.

mapfile -t cores < <(
  awk '/^Cpus_allowed_list/ { print $2 }' /proc/self/status | tr , '\n' |
    while IFS=- read -r first last; do seq "$first" "${last:-$first}"; done
)

# Takes the index of the first and their number, and prints them as taskset takes them.
some_cores() { (IFS=, && echo "${cores[*]:$1:$2}"); }
