name: check
on:
  push:
    branches: [main]
  pull_request:
permissions:
  contents: read
jobs:
  check:
    runs-on: ubuntu-latest
    # The scripts install what the tests need from Debian, and the tests compare answers with its PostgreSQL 15.
    container:
      image: debian:bookworm
      options: --init
    timeout-minutes: 120
    steps:
      - run: apt-get update -qq && apt-get install -qq -y bzip2 ca-certificates git procps
      - uses: actions/checkout@v4
        with:
          fetch-depth: 0
      - run: git config --global --add safe.directory "$PWD"
      - uses: actions/setup-java@v4
        with:
          distribution: temurin
          java-version: 25
          cache: maven
      - uses: mamba-org/setup-micromamba@v2
      - run: .ci/run
