# Sourced by the benchmarks that run one Java source file against a local cluster. They define print_usage and the array options.

parse_options() {
  if [[ $1 == --help ]]; then print_usage; exit 0; fi
  while (($#)); do
    if [[ ! $1 =~ ^--[a-z-]+$ ]] || [[ ! -v options[${1#--}] ]] || (($# < 2)); then print_usage >&2; exit 2; fi
    options[${1#--}]=$2
    shift 2
  done
}

stop_cluster() {
  "$root/arcstore" cluster stop --directory "$directory" >/dev/null || true
  rm -rf -- "$directory"
}

# Sets directory, and passes its arguments to `cluster start`. The cluster stops when the script exits.
start_cluster() {
  jdk=$(find_jdk) || exit_with_error "found no JDK $MIN_JAVA_VERSION or later"
  "$root/arcstore" --help >/dev/null # Builds.
  export ARCSTORE_SKIP_BUILD=1
  directory=$(mktemp -d)
  trap stop_cluster EXIT
  "$root/arcstore" cluster start --nodes "${options[nodes]}" --memory "${options[memory]}" --base-port "${options[base-port]}" \
    --directory "$directory" "$@" >/dev/null
}

# Runs the class $1 with the directory of the cluster and the other arguments.
run_benchmark() {
  "$jdk/bin/java" -Xmx2g --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -cp "$root/cli/target/lib/*" \
    "$root/verification/src/test/java/io/arcstore/verification/$1.java" "$directory" "${@:2}"
}

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/../.." && pwd)
source "$root/arcstore"
