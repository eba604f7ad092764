# The front door to the build. CMake and Ninja do the work.
JOBS ?= $(shell nproc)
LAST_RELEASE = 661f9185
CONFIGURE = cmake -G Ninja -DCMAKE_C_COMPILER=clang-19 -DCMAKE_CXX_COMPILER=clang++-19 \
	-DCMAKE_CXX_COMPILER_LAUNCHER=ccache
PYTEST = /usr/bin/python3 -m pytest -rsfE --dist loadgroup

.PHONY: all profile package arm64 arm64-guests faults overhead demo suite apps test test-deps \
	test-tools last-release built built-asan test-programs checks unit sanitize e2e guests live live-deps drills kubelet \
	known stored idle-lint lint format clean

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
# It fails if `make profile` is due.
stored: all test-deps test-tools
	tools/train-check
	/usr/bin/python3 -m tests.stored

# DEMO and SUITE hold flags, such as DEMO="--seed 7 --culprit order-2".
# Scenarios have no network, so their compilers are fetched first.
demo: all
	tools/install-packages demo
	/usr/bin/python3 -m lab.demo $(DEMO)

suite: all
	tools/install-packages demo servers suite
	tools/fetch-current go-nocgo openjdk=25
	/usr/bin/python3 -m lab.suite build/suite $(SUITE)

# APPS holds flags, such as APPS="--apps solr --calm 600". Runs in build/apps are only graded again.
apps: all
	tools/install-packages apps
	tools/fetch-apps
	/usr/bin/python3 -m lab.apps build/apps $(APPS)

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

# Everything is built before the first test runs. The linters take the cores that tests leave idle.
test: test-deps build-asan/build.ninja
	$(MAKE) -j2 test-programs test-tools
	$(MAKE) -j2 checks idle-lint

test-programs:
	$(MAKE) -j1 built built-asan last-release

checks:
	$(MAKE) -j1 unit sanitize e2e

idle-lint:
	chrt --idle 0 tools/lint

test-deps:
	tools/install-packages build test demo servers known guest

test-tools:
	tools/fetch-current go-nocgo openjdk=25 openssl php=8.5 python=3.15 ruby=3.3 ruby=4.0
	tools/fetch-test-tools
	tools/fetch-kernels
	tools/fetch-conda-tools

last-release:
	tools/build-release $(LAST_RELEASE)

built: build/build.ninja
	ninja -C build -j$(JOBS)

built-asan: build-asan/build.ninja
	ninja -C build-asan -j$(JOBS)

unit: built
	ctest --test-dir build -j$(JOBS) --output-on-failure

sanitize: built-asan
	ctest --test-dir build-asan -j$(JOBS) --output-on-failure

# Most of these start a cluster or traced servers, so each gets two cores.
e2e: all test-tools last-release
	$(PYTEST) -n $$((($(JOBS) + 1) / 2)) --durations=15 -m 'not slow' tests

# The part of those that runs the package on Debian's kernels, under QEMU.
guests: all
	$(PYTEST) -n $(JOBS) tests/guest

live-deps: all test-deps test-tools last-release
	tools/install-packages suite firsts firsts-tickets brokers
	tools/fetch-current mongodb rabbitmq-server
	tools/build-release f5fd572
	tools/build-release 1a6a978
	tools/build-release 981d946c
	tools/build-release d043e59c
	tools/build-release 1cf31ec2

# Mended bugs, and the tests that judge a live run's timing. They need a machine with nothing else to do.
live: live-deps
	$(PYTEST) -n $$((($(JOBS) + 1) / 2)) tests/live/test_mended_scripts.py
	$(PYTEST) -n $$((($(JOBS) + 7) / 8)) -m slow tests --ignore tests/known \
		--ignore tests/kubelet --ignore tests/live/test_mended_scripts.py --ignore tests/live/test_drills.py
	FROM=981d946c $(PYTEST) tests/test_upgrade.py
	FROM=d043e59c $(PYTEST) tests/test_upgrade.py
	FROM=1cf31ec2 $(PYTEST) tests/test_upgrade.py

# Faults on a busy cluster, judged by the age of answers. They too need a quiet machine.
drills: all
	$(PYTEST) -rA -n $$((($(JOBS) + 7) / 8)) tests/live/test_drills.py

# The chart under real kubelets, in emulated guests. It takes a dozen cores and needs root.
kubelet: all last-release
	tools/install-packages test guest package
	tools/prepare-kubelet
	$(PYTEST) -n 2 --dist loadfile tests/kubelet

# Open bugs. Each test must fail in the way that its bug does.
known: live-deps
	$(PYTEST) -rxsfE -n $$((($(JOBS) + 3) / 4)) tests/known

lint: built
	tools/lint

format:
	tools/lint --format

clean:
	rm -rf build build-asan build-arm64 build-count dist
