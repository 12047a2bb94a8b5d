# The arguments, paths and SSH calls that stage-node and activate-node share.
# SSH_DESTINATION defaults to NODE, and needs sudo. GULMORA_BINARY selects a binary for another platform.
# shellcheck shell=bash disable=SC2034
fleet_directory=${1:?usage: ${0##*/} FLEET_DIRECTORY NODE [SSH_DESTINATION]}
node_directory=$fleet_directory/nodes/${2:?NODE is required}
destination=${3:-$2}
# A worker that joined with a token has no files in the fleet directory.
is_joined=${GULMORA_JOINED:-$([[ -d $node_directory ]] || echo true)}
role=worker
[[ $is_joined == true ]] || role=$(sed -n 's/^role: //p' "$node_directory/config.yaml")

config_directory=/etc/gulmora/$role
staged_directory=$config_directory.staged
staged_binary=/usr/local/bin/gulmora.staged-$role
staged_unit=/etc/systemd/system/gulmora.staged-$role

# quote_words quotes for any POSIX shell. `printf %q` does not, for text with line breaks.
quote_words() {
  local word
  for word; do
    if [[ $word =~ ^[A-Za-z0-9_./@=-]+$ ]]; then printf ' %s' "$word"; else printf " '%s'" "${word//\'/\'\\\'\'}"; fi
  done
}

run_remote() { ssh "$destination" "sudo$(quote_words "$@")"; }

# read_remote COMMAND... prints only the standard output of COMMAND, without what the login shell writes around it.
read_remote() {
  local marker=gulmora-output-$RANDOM$RANDOM output
  output=$(run_remote sh -ec 'printf "$0"; "$@"; printf "$0"' "$marker" "$@" </dev/null) || return
  if [[ $output != *"$marker"*"$marker"* ]]; then echo "$destination did not run $1 to its end, and printed: $output" >&2 && return 1; fi
  output=${output#*"$marker"}
  printf '%s' "${output%"$marker"*}"
}

# copy_file PATH MODE writes standard input. Its exit status says whether the copy is complete.
copy_file() { run_remote sh -ec 'cat >"$1"; chmod "$2" "$1"' sh "$1" "$2"; }
