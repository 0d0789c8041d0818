# Sets module_directory, root and tools_directory for the scripts of this directory.
module_directory=$(dirname "$(readlink -f "${BASH_SOURCE[0]}")")
root=${module_directory%/clients/go}
tools_directory=$root/.build/tools/go

# Selects the installed toolchain, and a workspace that takes protobuf from Debian's package, so that no build needs the network.
require_tools() {
  if [[ ! -f $tools_directory/packages ]]; then
    echo "the Go tools are not installed; run clients/go/install-tools" >&2
    exit 69
  fi
  unset GOROOT GOFLAGS
  export PATH=$tools_directory/bin:$PATH GOWORK=$tools_directory/go.work GOPROXY=off GOTOOLCHAIN=local
}
