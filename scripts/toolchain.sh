# Sourced by ./shunt and ./check: finds the tools that they need, and installs those that Debian has.

# is_java_25 FOLDER TOOL
is_java_25() {
  local release
  [[ -x $1/bin/$2 && -r $1/release ]] || return 1
  IFS= read -r -d '' release <"$1/release" || true
  [[ $release == *'JAVA_VERSION="25'* ]]
}

# find_java TOOL: sets JAVA_HOME. The default java is often an older one.
find_java() {
  local candidate
  for candidate in "${JAVA_HOME:-}" /usr/lib/jvm/* /opt/java/* "$HOME"/.sdkman/candidates/java/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_java_25 "$candidate" "$1"; then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

require_jdk() {
  find_java javac || { install_package openjdk-25-jdk-headless && find_java javac; } || {
    echo "Shunt needs a JDK 25. Install one, and set JAVA_HOME to it." >&2
    exit 1
  }
}

# A release runs on servers, where nothing is to be installed unasked.
require_runtime() {
  find_java java || {
    echo "Shunt needs Java 25. Install it, and set JAVA_HOME to it." >&2
    exit 1
  }
}

# require_command COMMAND PACKAGE
require_command() {
  command -v "$1" >/dev/null || install_package "$2" || {
    echo "Shunt needs $1. Install it, and run this again." >&2
    exit 1
  }
}

# Sets MYSQL_BIN, unless that is set. Debian has no MySQL, so it comes from conda-forge.
require_mysql() {
  local home=$HOME/.cache/shunt/mysql
  if [[ -z ${MYSQL_BIN:-} && ! -x $home/bin/mysqld ]] && command -v micromamba >/dev/null; then
    echo "Installing MySQL in $home..." >&2
    micromamba create -q -y -p "$home" --override-channels -c conda-forge 'mysql-server=9.*' >&2
  fi
  export MYSQL_BIN=${MYSQL_BIN:-$home/bin}
  [[ -x $MYSQL_BIN/mysqld ]] || {
    echo "The tests need MySQL 8.4 or later. Install micromamba, or set MYSQL_BIN to the folder that has mysqld." >&2
    exit 1
  }
}

# Sets PG18_BIN, unless that is set. Root's tests run the server as the user postgres, who cannot enter root's home.
require_postgres_18() {
  local home=$HOME/.cache/shunt/postgresql-18
  [[ $(id -u) != 0 ]] || home=/var/cache/shunt/postgresql-18
  if [[ -z ${PG18_BIN:-} && ! -x $home/bin/initdb ]] && command -v micromamba >/dev/null; then
    echo "Installing PostgreSQL 18 in $home..." >&2
    micromamba create -q -y -p "$home" --override-channels -c conda-forge 'postgresql=18.*' >&2
  fi
  export PG18_BIN=${PG18_BIN:-$home/bin}
  [[ -x $PG18_BIN/initdb ]] || {
    echo "The tests need PostgreSQL 18 too. Install micromamba, or set PG18_BIN to the folder that has its initdb." >&2
    exit 1
  }
}

# Sets PYTHON_BIN, unless that is set. Debian's SQLAlchemy is older than version 2, so it comes from conda-forge.
require_python_clients() {
  local home=$HOME/.cache/shunt/python
  if [[ -z ${PYTHON_BIN:-} && ! -x $home/bin/python ]] && command -v micromamba >/dev/null; then
    echo "Installing SQLAlchemy and pandas in $home..." >&2
    micromamba create -q -y -p "$home" --override-channels -c conda-forge 'sqlalchemy=2.1.*' 'pandas=3.*' psycopg2 psycopg >&2
  fi
  export PYTHON_BIN=${PYTHON_BIN:-$home/bin}
  [[ -x $PYTHON_BIN/python ]] || {
    echo "The tests need SQLAlchemy 2, pandas, psycopg and psycopg2. Install micromamba, or set PYTHON_BIN to the folder of a python that has them." >&2
    exit 1
  }
}

# Builds the releases that this one must run beside, from the checkout's history. ReleasedBuild finds them there.
require_releases() {
  local commit home
  for commit in f18330ba 2a98fe00; do
    home=$HOME/.cache/shunt/releases/$commit
    [[ ! -f $home/built ]] || continue
    git cat-file -e "$commit^{commit}" 2>/dev/null || {
      echo "The tests of upgrades need the commit $commit. Run: git fetch --unshallow" >&2
      exit 1
    }
    echo "Building the release $commit in $home..." >&2
    mkdir -p "$home"
    git archive "$commit" | tar x -C "$home"
    "$home/shunt" --version >&2
    touch "$home/built"
  done
}

# At a terminal it asks first.
install_package() {
  command -v apt-get >/dev/null || return 1
  local answer as_root=()
  if [[ -t 0 ]]; then
    read -r -p "Install $1 with apt-get? [y/N] " answer
    [[ $answer == [yY]* ]] || return 1
  fi
  [[ $(id -u) == 0 ]] || as_root=(sudo)
  echo "Installing $1..." >&2
  "${as_root[@]}" apt-get update -qq >&2 &&
    "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq -y "$1" >&2
}

# Runs a program of cli's tests, among whose libraries are Kafka and Debezium. Its first argument is a scratch folder.
run_test_class() {
  require_jdk
  require_command mvn maven
  ./shunt --version >/dev/null
  mvn -B -q test-compile dependency:build-classpath -pl cli -am "-Dmdep.outputFile=$2/libraries" >&2
  "$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow -Xmx1g \
    -cp "cli/target/test-classes:cli/target/classes:$(<"$2/libraries")" "$@"
}
