# The front door to the build. CMake and Ninja do the work.
JOBS ?= $(shell nproc)
LAST_RELEASE = 1cf31ec2
CONFIGURE = cmake -G Ninja -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 \
	-DCMAKE_CXX_COMPILER_LAUNCHER=ccache

.PHONY: all profile package arm64 arm64-guests faults overhead demo suite test test-deps test-tools \
	last-release built unit-tests idle-work unit sanitize e2e guests live live-deps live-quick known \
	stored lint format clean

all: build/build.ninja
	ninja -C build -j$(JOBS) stitch stitch-lab

build/build.ninja: tools/packages/build.txt
	tools/install-packages build
	$(CONFIGURE) -B build

build-asan/build.ninja: build/build.ninja
	$(CONFIGURE) -B build-asan -DSTITCH_SANITIZE=ON

# Renews cmake/stitch.profdata. Do it before a release, and after large changes to the hot libraries.
profile: build/build.ninja
	tools/install-packages profile
	$(CONFIGURE) -B build-count -DSTITCH_COUNT=ON
	ninja -C build-count -j$(JOBS) stitch stitch-lab
	tools/train build-count/bin cmake/stitch.profdata
	tools/train-collector build-count/bin cmake/collector.profdata

# Adds this version's archives to tests/stored. Do it on the last build of a release.
stored: all test-deps test-tools
	/usr/bin/python3 -m tests.stored

# DEMO and SUITE hold flags, such as DEMO="--seed 7 --culprit order-2".
# Scenarios have no network, so their compilers are fetched first.
demo: all
	tools/install-packages demo
	/usr/bin/python3 -m lab.demo $(DEMO)

suite: all
	tools/install-packages demo servers suite
	tools/fetch-current go-nocgo
	tools/fetch-current openjdk=25
	/usr/bin/python3 -m lab.suite build/suite $(SUITE)

overhead: all
	tools/install-packages overhead
	/usr/bin/python3 -m lab.overhead $(OVERHEAD)

# FAULTS holds flags, such as FAULTS="--seed 100 --faults 500". The namespace lets it fill disks.
faults: all
	unshare --mount --map-root-user /usr/bin/python3 -m lab.faults --fill $(FAULTS)

package: all
	tools/package build/bin/stitch dist

# The same for arm64. Its tests run in emulated guests, and take long.
arm64:
	tools/prepare-arm64
	$(CONFIGURE) -B build-arm64 --toolchain cmake/arm64.cmake
	ninja -C build-arm64 -j$(JOBS) stitch
	tools/package build-arm64/bin/stitch dist arm64 build-arm64/guest

arm64-guests: arm64
	STITCH_TEST_MACHINE=arm64 $(MAKE) guests

# Tests that need a quiet machine come after all the compiling.
test: test-deps build-asan/build.ninja
	$(MAKE) -j2 built test-tools
	$(MAKE) -j2 unit-tests idle-work
	$(MAKE) e2e guests live-quick

unit-tests:
	$(MAKE) -j1 --old-file=built unit sanitize

# It takes the cores that links and the last unit tests leave idle.
idle-work:
	chrt --idle 0 $(MAKE) -j1 --old-file=built lint last-release

test-deps:
	tools/install-packages build test demo servers known guest

test-tools:
	tools/fetch-current go-nocgo
	tools/fetch-test-tools
	tools/fetch-kernels

last-release:
	tools/build-release $(LAST_RELEASE)

built: build/build.ninja
	ninja -C build -j$(JOBS)

unit: built
	ctest --test-dir build -j$(JOBS) --output-on-failure

sanitize: build-asan/build.ninja
	ninja -C build-asan -j$(JOBS)
	ctest --test-dir build-asan -j$(JOBS) --output-on-failure

# Many of these start clusters and traced servers, so a file gets four cores. The scenarios of
# accuracy share out all the cores among themselves, and so run alone.
e2e: all test-tools last-release
	/usr/bin/python3 -m pytest -rs tests/test_accuracy.py
	/usr/bin/python3 -m pytest -rs --durations=10 -n $(shell expr $(JOBS) / 4) --dist loadfile tests \
		--ignore tests/test_accuracy.py --ignore tests/live --ignore tests/known --ignore tests/guest

# The package on Debian's kernels, under QEMU.
guests: all
	/usr/bin/python3 -m pytest -rs -n $(JOBS) tests/guest

live-deps: all test-deps test-tools last-release
	tools/install-packages suite firsts firsts-tickets brokers
	tools/fetch-current mongodb
	tools/fetch-current rabbitmq-server
	tools/fetch-conda-tools
	tools/build-release f5fd572
	tools/build-release 1a6a978
	tools/build-release 981d946c
	tools/build-release d043e59c

# Mended bugs, on real servers and clusters.
live: live-deps
	/usr/bin/python3 -m pytest -rs tests/live
	FROM=981d946c /usr/bin/python3 -m pytest -rs tests/test_upgrade.py
	FROM=d043e59c /usr/bin/python3 -m pytest -rs tests/test_upgrade.py

# Open bugs. Here a script that fails to show anything is an error, and not a skip.
known: live-deps
	KNOWN_STRICT=1 /usr/bin/python3 -m pytest -rxXs tests/known

live-quick: all
	/usr/bin/python3 -m pytest -rXs -m 'not slow' tests/live tests/known

lint: built
	tools/lint

format:
	tools/lint --format

clean:
	rm -rf build build-asan build-arm64 build-count dist
