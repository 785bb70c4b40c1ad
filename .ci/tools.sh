# Sourced by the scripts of this directory, in the root of the checkout. Installs a missing JDK and Maven.
source ./arcstore

tools_directory=${XDG_CACHE_HOME:-$HOME/.cache}/arcstore-ci

# Installs the conda-forge packages $2... into the directory $1, unless a previous run did.
install_packages() {
  [[ -d $1/bin ]] && return
  command -v micromamba >/dev/null || exit_with_error "${*:2} is missing; install it, or put micromamba on PATH"
  micromamba create --yes --quiet --prefix "$1" --override-channels --channel conda-forge "${@:2}"
}

if ! JAVA_HOME=$(find_jdk); then
  install_packages "$tools_directory/jdk" "openjdk=$MIN_JAVA_VERSION"
  JAVA_HOME=$tools_directory/jdk/lib/jvm
fi
export JAVA_HOME

if ! command -v mvn >/dev/null; then
  install_packages "$tools_directory/maven" maven
  PATH=$PATH:$tools_directory/maven/bin
fi
