# Reads a node's config.yaml, as `gulmora init` or `gulmora join` wrote it.
# shellcheck shell=bash

# read_data_directory CONFIG prints data_dir. YAML may quote the path, and fold it at spaces.
read_data_directory() {
  local value
  value=$(awk '/^[^ ]/ { is_value = sub(/^data_dir:/, "") } is_value { sub(/^ +/, " "); printf "%s", $0 }' "$1")
  value=${value# }
  case $value in
    \'*\') sed "s/^'//; s/'\$//; s/''/'/g" <<<"$value" ;;
    '' | [\"\|\>]*) echo "$1: data_dir is $value, expected a path of printable characters" >&2 && return 1 ;;
    *) printf '%s\n' "$value" ;;
  esac
}
